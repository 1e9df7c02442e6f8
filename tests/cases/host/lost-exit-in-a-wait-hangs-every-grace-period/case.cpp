// A handler loses its exit while its thread waits behind another reader. CONTROL=1 loses none.
#include "case.hpp"

#include <fstream>

using namespace gracetree;

static Processor* own;
static std::atomic<bool> interrupted;

static void handle(int) {
  const InterruptToken token = own->enter_interrupt();
  if (control()) own->exit_interrupt(token);
  interrupted = true;
}

static bool ends(const char* name, bool busy, Status (*wait)(const Domain&)) {
  const Domain domain = Domain::open(name, {.log_reports = false});
  const Domain other_handle = Domain::open(name, {.log_reports = false});
  Processor holder(domain, "holder");
  holder.lock();
  if (domain.defer([] {}) != Status::ok) set_up_failed("defer");
  std::atomic<pid_t> thread = 0;
  Status status = Status::invalid;
  std::thread waiter([&] {
    Processor self(domain, "waiter");
    own = &self;
    if (busy) self.busy();
    thread = gettid();
    status = wait(other_handle);
  });
  // Only the wait sleeps so often.
  const auto sleeps = [&] {
    std::ifstream file("/proc/self/task/" + std::to_string(thread) + "/status");
    for (std::string word; file >> word && word != "voluntary_ctxt_switches:";) continue;
    long count = 0;
    if (!(file >> count)) set_up_failed("the wait has ended early");
    return count;
  };
  while (thread == 0) usleep(100);
  for (const long before = sleeps(); sleeps() < before + 20;) usleep(1000);
  interrupted = false;
  pthread_kill(waiter.native_handle(), SIGUSR1);
  while (!interrupted) usleep(100);
  holder.unlock();
  waiter.join();
  std::printf("%s: %s\n", name, to_string(status).data());
  return status == Status::ok;
}

int main() {
  signal(SIGUSR1, handle);
  alarm(50);
  const bool right =
      ends("busy-synchronize", true, [](const Domain&) { return own->synchronize(20s); }) &&
      ends("busy-barrier", true, [](const Domain&) { return own->barrier(20s); }) &&
      ends("idle-synchronize", false, [](const Domain& domain) { return domain.synchronize(20s); }) &&
      ends("idle-barrier", false, [](const Domain& domain) { return domain.barrier(20s); });
  finish(!right);
}
