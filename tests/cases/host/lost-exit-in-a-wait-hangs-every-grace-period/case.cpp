// A thread waits again and again in a storm of interrupts, some of which lose their exit. CONTROL=1 loses
// none.
#include "case.hpp"

#include <sys/time.h>

using namespace gracetree;

static Processor* own;
static std::atomic<int> interrupts;

static void handle(int) {
  const InterruptToken token = own->enter_interrupt();
  if (++interrupts % 10 != 0 || control()) own->exit_interrupt(token);
}

// A wait that follows a lost exit at once is refused, since it seems to be in a handler.
static void repeat(const char* name, const auto& wait) {
  for (const int end = interrupts + 3000; interrupts < end;) {
    own->quiescent();
    const Status status = wait();
    if (status == Status::ok || status == Status::in_section) continue;
    std::printf("BUG: %s gave %s\n", name, to_string(status).data());
    finish(true);
  }
}

int main() {
  const Domain domain = Domain::open("lost", {.log_reports = false});
  const Domain other = Domain::open("lost", {.log_reports = false});
  Processor self(domain, "waiter");
  own = &self;
  signal(SIGALRM, handle);
  const itimerval often{{0, 100}, {0, 100}};
  setitimer(ITIMER_REAL, &often, nullptr);
  repeat("another handle's synchronize", [&] { return other.synchronize(20s); });
  repeat("another handle's barrier", [&] { return std::ignore = other.defer([] {}), other.barrier(20s); });
  self.busy();
  repeat("a busy synchronize", [&] { return self.synchronize(20s); });
  repeat("a busy barrier", [&] { return std::ignore = domain.defer([] {}), self.barrier(20s); });
  finish(false);
}
