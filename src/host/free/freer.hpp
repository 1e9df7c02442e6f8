// Running frees, exactly once.
//
// A free takes effect in one swap on its block's state, from the version that its entry names. So any
// number of threads may try it, at any time, and exactly one succeeds. If code must run first, the swap is
// to `freeing`, in the claimant's name. The claimant notes the entry beforehand; if it dies with the block
// in that state, its adopter queues the free again from there. Until then only that one block waits.
// The free of a block that is pinned is parked instead; see parking.hpp.
#pragma once

#include "host/pin/pin_view.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Freer {
 public:
  Freer(Tracker& tracker, ActorId actor)
      : tracker_(tracker), id_(actor), actor_(tracker.roster.actor(actor)) {}

  static constexpr std::size_t kBatch = 64;
  using Freed = std::array<BlockVersion, kBatch>;

  bool due(const Entry& entry, Ticket completed) const noexcept {
    return completed >= entry.ticket && tracker_.queues.gate_open(entry);
  }
  // Runs up to kBatch due heap frees from the front of the queue. Returns how many entries it passed.
  std::size_t drain(Queue& queue, Ticket completed) noexcept;
  // The same, but lists their blocks in place of hinting them.
  std::span<const BlockVersion> drain(Queue& queue, Ticket completed, Freed& freed) noexcept;
  // Runs the due entry at `position`, the front of the queue, unless another claims it first. False if it
  // stays there.
  bool run(Queue& queue, std::uint64_t position, const Entry& entry, const KindHandler& handler) noexcept;
  // Whether pins kept the last drain() from a due free: it is too soon to read them again, or no queue could
  // be had for parking. Trying again at once is no use.
  bool stuck() const noexcept { return stuck_; }

 private:
  std::uint64_t park_pinned(const Queue& queue, std::uint64_t first,
                            std::span<const BlockVersion> blocks) noexcept;
  bool claim(const Entry& entry) noexcept;
  Free prepare(const Entry& entry) noexcept;
  void finish(const Entry& entry, const Free& free) noexcept;
  void next_phase() noexcept { actor_.freeing.store(actor_.freeing.load(kRelaxed) + 1, kRelease); }

  Tracker& tracker_;
  ActorId id_;
  Actor& actor_;
  PinView pins_{tracker_.pins};
  bool stuck_ = false;
};

}  // namespace gracetree::host
