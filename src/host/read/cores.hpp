// What writers and housekeepers ask of the readers on a core. Readers notice at a safe point, so nobody is
// interrupted; core_sharing.hpp says what they then do.
#pragma once

#include <sched.h>

#include "host/segment/segment.hpp"

namespace gracetree::host {

// The calling thread's busy processors. CoreSharing keeps the count.
inline constinit thread_local int busy_in_thread = 0;
// Registers the fork handler that clears it, once. Call it before registering one that makes a processor
// busy.
void guard_busy_count_against_fork() noexcept;

class Cores {
 public:
  explicit Cores(Segment& segment) : header_(*segment.header), records_(segment.holdings.cores) {}

  // `core` is the system's number.
  unsigned rank_of(unsigned core) const noexcept { return header_.core_ranks[core % kCoreTableSize]; }
  unsigned current() const noexcept { return rank_of(static_cast<unsigned>(sched_getcpu())); }
  CoreRecord& operator[](unsigned rank) const noexcept { return records_[rank]; }

  // Whether a busy reader runs on the calling thread's core.
  bool displaces_reader() const noexcept { return records_[current()].runner.load(kRelaxed) != 0; }
  // Has readers that take turns on the calling thread's core offer it often, for a while.
  void make_room(Instant time) const noexcept;
  // Asks the readers on the core to let a late one run. True if the caller should start a grace period, which
  // brings guards off their inlined path.
  bool hurry(ActorId late, unsigned core, Instant time) const noexcept;

 private:
  Header& header_;
  std::span<CoreRecord> records_;
};

}  // namespace gracetree::host
