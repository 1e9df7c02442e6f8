// How a reader sees the table as it stood in one epoch, while changes go on.
//
// A change from epoch E links its new versions as born in E + 1 and marks its old ones as dead from E + 1.
// One swap of the phase then commits it. After that it unlinks the old versions, noting each in a ring
// first.
//
// So a reader that began in E finds every version of E either in the index or in the ring, and can tell the
// versions of other epochs by their lifetimes. A ring entry with a death after E was retired after the
// reader's section began, and is safe to read. The reader waits for nobody. It starts again in three rare
// cases:
//  - more versions were unlinked meanwhile than the ring holds, or the writers have moved to another ring;
//  - the epoch has moved by more than Lifetime::kReach, which a switch to another table always makes it do;
//  - it meets a version that was put in place in a later epoch, whose predecessor is in neither place.
// The last case keeps a lookup from returning a version that a newer rule has always outranked.
#pragma once

#include "classifier/layout.hpp"

namespace gracetree::classifier {

class View {
 public:
  View(const TableHeader& header, std::byte* heap)
      : header_(header), phase_(header.load_phase()), index_(header.index_in(heap)) {}

  const Index& index() const { return index_; }
  Phase phase() const { return phase_; }

  // After a search: whether the index held exactly the view's versions throughout.
  bool undisturbed() const { return !phase_.mixed() && phase_now() == phase_; }

  bool sees(const StoredRule& version) {
    const Lifetime life = version.lifetime();
    lost_ |= life.is_in_place() && life.birth() > phase_.epoch();
    return life.includes(phase_.epoch());
  }

  // After a search: calls `visit(version)` for each version of the view that has left the index, perhaps
  // twice. False if the search must be made again with a new view.
  template <typename Visit>
  bool complete(Visit visit) {
    if (phase_now().epoch() == phase_.epoch()) return !lost_;
    // Acquire, all through: pairs with the stores in Editor::unlink(), and keeps these loads in order.
    const UnlinkRing& ring = header_.desks[phase_.source()].unlinked;
    for (std::uint64_t place = ring.count.load(std::memory_order_acquire); place-- > 0;) {
      const UnlinkRing::Entry& entry = ring.entries[place % UnlinkRing::kSize];
      const Epoch death = entry.death.load(std::memory_order_acquire);
      const Ref block = Ref::from_bits(entry.block.load(std::memory_order_acquire));
      if (ring.count.load(std::memory_order_acquire) - place >= UnlinkRing::kSize) return false;
      if (death <= phase_.epoch()) break;
      if (index_ && sees(index_.stored(block))) visit(index_.stored(block));
    }
    const Phase now = phase_now();
    return !lost_ && now.epoch() - phase_.epoch() <= Lifetime::kReach &&
           now.handovers() == phase_.handovers();
  }

 private:
  Phase phase_now() const {
    // Keeps the buckets' plain vector loads, and the relaxed loads of lifetimes, before this load. It pairs
    // with the swaps that follow a change's first store of the phase.
#ifdef GRACETREE_SANITIZED
    std::atomic_signal_fence(std::memory_order_seq_cst);
#else
    std::atomic_thread_fence(std::memory_order_acquire);
#endif
    return header_.load_phase();
  }

  const TableHeader& header_;
  const Phase phase_;
  const Index index_;
  bool lost_ = false;
};

}  // namespace gracetree::classifier
