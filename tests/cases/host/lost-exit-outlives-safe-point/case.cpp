// A busy processor's handler loses its exit, and the processor then calls quiescent(), 1,000 times over.
// Each miscount must be repaired by that safe point, and counted.
#include "case.hpp"

gracetree::Processor* self;

void handler(int) {
  const gracetree::InterruptToken token = self->enter_interrupt();
  if (control()) self->exit_interrupt(token);
}

int main() {
  constexpr int kRounds = 1000;
  const auto domain = gracetree::Domain::anonymous({.log_reports = false});
  gracetree::Processor processor(domain, "worker");
  self = &processor;
  signal(SIGUSR1, handler);
  processor.busy();
  for (int i = 0; i < 100'000; ++i) processor.quiescent();  // an ordinary polling loop

  for (int i = 0; i < kRounds; ++i) {
    raise(SIGUSR1);
    processor.quiescent();
  }
  processor.idle();
  const auto counted = domain.counters().nesting_errors;

  processor.busy();
  int refused = 0;
  for (int i = 0; i < 20; ++i) {
    for (int k = 0; k < 1000; ++k) processor.quiescent();
    raise(SIGUSR1);
    processor.quiescent();
    refused += processor.synchronize(1s) == gracetree::Status::in_section;
    processor.idle();
    processor.busy();
  }
  const unsigned long lost = control() ? 0 : kRounds;
  const bool bug = counted != lost || refused != 0;
  std::printf(
      "%s: %lu exits were lost and %lu counted; after a lost exit and a safe point, synchronize() gave "
      "in_section %d times of 20\n",
      bug ? "BUG" : "ok", lost, static_cast<unsigned long>(counted), refused);
  finish(bug);
}
