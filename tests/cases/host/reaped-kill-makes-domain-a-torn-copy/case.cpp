// Kills a domain's only process as earlyoom does: SIGKILL, then process_mrelease(). CONTROL=1 sends only the
// signal.
#include "case.hpp"

#include <sys/syscall.h>
using namespace gracetree;
int main() {
  run_on({own_cores().at(0)});
  auto& ready = shared<std::atomic<int>>();
  const pid_t child = spawn([&] {
    const Domain domain = Domain::open("rules");
    Processor self(domain, "writer");
    if (self.replace(domain.root("root"), self.make<long>(42L)) != Status::ok) _exit(2);
    ready = 1;
    pause();
  });
  for (int wait = 0; ready == 0; ++wait, usleep(1000))
    if (wait > 10000) set_up_failed("no child");
  const long pidfd = syscall(SYS_pidfd_open, child, 0);
  // The killer has the higher priority, as earlyoom -p has.
  const sched_param high{.sched_priority = 1}, usual{};
  if (std::getenv("NO_PRIORITY") == nullptr && sched_setscheduler(0, SCHED_FIFO, &high) != 0)
    set_up_failed("SCHED_FIFO");
  kill(child, SIGKILL);
  if (!control() && syscall(448 /* process_mrelease */, pidfd, 0) != 0) set_up_failed("process_mrelease");
  sched_setscheduler(0, SCHED_OTHER, &usual);
  waitpid(child, nullptr, 0);
  usleep(200000);
  try {
    const Domain domain = Domain::open("rules", {.create = false, .log_reports = false});
    Processor self(domain, "reader");
    const Status status = domain.synchronize(5s);
    const Guard guard(self);
    const long value = *self.read<long>(domain.root("root"));
    std::printf("opened, with the value %ld\n", value);
    finish(value != 42 || status != Status::ok);
  } catch (const Error& error) {
    std::printf("a domain whose process was merely killed does not open: %s\n", error.what());
    finish(true);
  }
}
