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

// Goes on until 100 waits have each had a loss and ended. A wait that follows a loss at once is refused,
// since it seems to be in a handler.
static void repeat(const char* name, const auto& wait) {
  for (int survived = 0; survived < 100;) {
    const int losses = interrupts / 10;
    own->quiescent();
    const Status status = wait();
    const bool had_loss = interrupts / 10 != losses;
    survived += status == Status::ok && had_loss;
    if (status == Status::ok || (status == Status::in_section && had_loss)) continue;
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
