// The table of pins, as freers and housekeepers see it. models/pins.pml has this and free/parking.hpp.
//
// A pin is a word that names a block, as a hazard pointer does. It is written inside a section that could
// reach the block, and a freer looks only after that section has ended. So the freer sees every pin that
// matters with no fence on either side, and a block that it finds unpinned can get no pin afterwards.
//
// Freers read only the groups below the extent. It shrinks in three steps: mark the groups that are to go,
// see that they have no pin, and swap in the new extent. A taker writes its pin and then reads the extent,
// and cancels a mark on its group. One of the two sees the other.
//
// A pin belongs to a process's handle, and not to a thread. It is cleared for its holder only on the proof of
// process_lock.hpp.
#pragma once

#include <bitset>

#include "host/heap/heap.hpp"
#include "host/recovery/roster.hpp"

namespace gracetree::host {

class Pins {
 public:
  static constexpr std::size_t kMostAsked = 256;
  using Held = std::bitset<kMostAsked>;

  Pins(Segment& segment, Roster& roster);
  // Ends the process if this handle still has a pin, whose release would write to unmapped memory.
  ~Pins();
  Pins(const Pins&) = delete;
  Pins& operator=(const Pins&) = delete;

  // Null if the domain allows no pins.
  PinHeader* header() const noexcept { return records_.header; }
  // What this handle's pins name as their holder. 0 if it can take none, since its death could not be proved.
  std::uint64_t holder() const noexcept { return holder_; }

  // Counts the moves of entries whose blocks are in the pool; see parking.hpp. Only if the domain allows
  // pins.
  Word& moves_in(Pool pool) const noexcept {
    return header()->moves_in_pool[static_cast<std::size_t>(pool) % header()->moves_in_pool.size()];
  }

  // These are for blocks that no open section can reach.
  // False if no pin can hold one.
  bool any() const noexcept { return header() != nullptr && extent().groups() != 0; }
  // Which of up to kMostAsked blocks have a pin.
  Held held(std::span<const BlockVersion> blocks) const noexcept;
  template <class Visit>
  void for_each_block(std::uint32_t groups, Visit visit) const {
    for_each(groups, [&](PinWord pin, PinGroup&, std::size_t) { visit(pin.block()); });
  }

  static std::size_t hash(BlockId block, int bits) noexcept {
    return block.bits() * 0x9E37'79B9'7F4A'7C15 >> (64 - bits);
  }

  // The taker's side.
  PinExtent extent() const noexcept { return PinExtent{header()->extent.load()}; }
  PinGroup& group(std::uint32_t index) const noexcept { return records_.groups[index]; }
  // Gives the group memory. False if there is none.
  bool commit(std::uint32_t index) noexcept;
  // After a pin has been written in the group: makes freers read it. Returns the extent that does so.
  // The load is sequentially consistent and follows the pin's swap: it pairs with the second search in
  // shrink().
  PinExtent cover(std::uint32_t index) noexcept {
    for (;;) {
      const PinExtent seen = extent();
      if (index < seen.kept()) [[likely]]
        return seen;
      swap_if(header()->extent, seen.bits(), seen.settled_at(std::max(seen.groups(), index + 1)).bits());
    }
  }

  // For a housekeeper's roll call: clears the pins of the dead, and shrinks the extent.
  void tend() noexcept;
  // Fills in the snapshot's pins.
  void describe(Snapshot& snapshot, const Heap& heap, Duration old_after) const;

 private:
  template <class Visit>
  void for_each(std::uint64_t groups, Visit visit) const {
    for (PinGroup& each : records_.groups.first(groups)) {
      for (std::size_t i = 0; i < kGroupPins; ++i) {
        // Acquire at least: pairs with Pin::clear(), so that the holder's reads precede the free.
        if (const std::uint64_t bits = each.words[i].load(); bits != 0) visit(PinWord{bits}, each, i);
      }
    }
  }
  void clear_the_dead() noexcept;
  void shrink() noexcept;

  Segment& segment_;
  Roster& roster_;
  PinRecords records_;
  std::uint64_t holder_ = 0;
};

}  // namespace gracetree::host
