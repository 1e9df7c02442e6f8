// A busy processor makes waits that have a time limit, while the domain is closed to new readers.
#include "case.hpp"

int main() {
  const auto domain = gracetree::Domain::anonymous();
  std::atomic<int> step{0};
  std::thread([&] {
    gracetree::Processor self(domain, "worker");
    self.busy();
    step = 1;
    while (step != 2) self.quiescent();
    self.synchronize(10ms);
    self.synchronize_expedited(10ms);
    self.barrier(10ms);
    step = 3;
    self.idle();
    pause();
  }).detach();
  while (step != 1) usleep(1000);
  if (!control() && !domain.change_membership({}, {gracetree::Membership::State::leaving}))
    set_up_failed("cannot close");
  step = 2;
  for (int i = 0; i < 500 && step != 3; ++i) usleep(10'000);
  const bool bug = step != 3;
  std::puts(bug ? "BUG: synchronize(10 ms) had not returned after 5 s" : "ok: each wait kept its limit");
  finish(bug);
}
