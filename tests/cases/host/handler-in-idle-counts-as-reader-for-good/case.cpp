// With the door closed, a signal lands at each of the last instructions of idle() in turn. The readers must
// drain each time.
#include "stepping.hpp"

using gracetree::Membership;

gracetree::Processor* self;

int main() {
  auto& is_idle = shared<std::atomic<bool>>();
  const pid_t reader = spawn([&] {
    const auto domain = gracetree::Domain::open("door", {.housekeeping = false, .log_reports = false});
    gracetree::Processor processor(domain, "reader");
    self = &processor;
    signal(SIGUSR1, [](int) { const gracetree::Interrupt interrupt(*self); });
    processor.busy();
    processor.idle();
    wait_for_tracer();
    for (;;) {
      processor.busy();
      is_idle = false;
      raise(SIGSTOP);
      processor.idle();
      is_idle = true;
      raise(SIGSTOP);
    }
  });
  if (!stopped(reader)) set_up_failed("no reader");
  const auto domain = gracetree::Domain::open("door", {.log_reports = false});
  const Membership open{}, closed{Membership::State::leaving};
  int steps = 100'000;  // The first round counts them, and the others go backward.
  for (int round = 0; round < 40; ++round, --steps) {
    if (ptrace(PTRACE_CONT, reader, 0, 0) != 0 || !stopped(reader) || !domain.change_membership(open, closed))
      set_up_failed("cannot close");
    int taken = 0;
    for (; taken < steps && !is_idle; ++taken) step(reader);
    steps = taken;
    ptrace(PTRACE_CONT, reader, 0, control() ? 0 : SIGUSR1);
    if (!within(3s, [&] { return domain.readers().empty(); })) {
      std::printf(
          "BUG: after a signal at step %d, a processor that waits at the door is still a reader after 3 s\n",
          steps);
      end_all({reader});
      finish(true);
    }
    if (!domain.change_membership(closed, open) || !stopped(reader)) set_up_failed("cannot open");
  }
  std::printf("ok: the readers drained after a signal at each of the last 40 steps\n");
  end_all({reader});
  finish(false);
}
