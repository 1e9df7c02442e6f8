// A thread reads under guards, and a timer's handler reads under an Interrupt. Another process does what an
// agent does: it closes the domain, waits until Domain::readers() is empty, and opens it again.
// No section lasts over a few microseconds, so that wait must be short.
#include "case.hpp"

#include <sys/time.h>

using gracetree::Membership;

gracetree::Processor* self;

void handler(int) { const gracetree::Interrupt interrupt(*self); }

void read_on() {
  const auto domain = gracetree::Domain::open("door", {.housekeeping = false, .log_reports = false});
  gracetree::Processor processor(domain, "reader");
  self = &processor;
  signal(SIGALRM, handler);
  const itimerval every{{0, 20}, {0, 20}};  // 50,000 a second
  if (!control()) setitimer(ITIMER_REAL, &every, nullptr);
  for (;;) {
    const gracetree::Guard guard(processor);
    spin_us(2);
  }
}

int main() {
  const pid_t reader = spawn(read_on);
  const auto domain = gracetree::Domain::open("door");
  const Membership open{}, closed{Membership::State::joining};
  while (domain.snapshot().processors.empty()) usleep(1000);
  int closings = 0;
  for (const long begin = now_us(); now_us() - begin < 20'000'000 && closings < 30'000;) {
    usleep(100);
    if (!domain.change_membership(open, closed)) set_up_failed("cannot close");
    ++closings;
    for (const long since = now_us(); !domain.readers().empty(); usleep(50)) {
      if (now_us() - since < 3'000'000) continue;
      const bool held = domain.synchronize(1s) != gracetree::Status::ok;
      std::printf("BUG: at closing %d, a processor that waits at the door was still a reader after 3 s%s\n",
                  closings, held ? ", and held every grace period" : "");
      end_all({reader});
      finish(true);
    }
    if (!domain.change_membership(closed, open)) set_up_failed("cannot open");
  }
  std::printf("ok: the readers drained after each of %d closings\n", closings);
  end_all({reader});
  finish(false);
}
