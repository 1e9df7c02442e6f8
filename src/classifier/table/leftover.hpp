// The last index, compiled form or table that was retired. The cap does not bound those, so whatever would
// retire another first asks whether this one still waits.
#pragma once

#include <atomic>

#include "gracetree/domain.hpp"

namespace gracetree::classifier {

struct Leftover {
  // After its retirement, which may be queued behind frees with gates up to `behind`.
  void note(const Domain& domain, std::uint64_t behind = 0) {
    gate = behind;
    ticket = domain.start_grace_period();
    waits = true;
  }
  bool is_due(const Domain& domain) {
    if (waits && gate <= domain.gate() && domain.poll(ticket)) waits = false;
    return !waits;
  }

  std::atomic<bool> waits;
  std::atomic<std::uint64_t> gate;
  std::atomic<Ticket> ticket;
};

}  // namespace gracetree::classifier
