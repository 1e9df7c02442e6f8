// One processor's end of the table of pins.
//
// Any processor may take any vacant word, by swap. All else here is advice: a processor keeps to a group that
// no other uses, so that pins on one popular block share no cache line, and prefers low groups, so that the
// extent which freers read can shrink. It also keeps the groups that it has filled, so that they stay in its
// core's cache. That claim lapses at the next roll call, so an idle processor keeps only one group.
#pragma once

#include <vector>

#include "gracetree/pin.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Pinner {
 public:
  Pinner(Tracker& tracker, Place place)
      : tracker_(tracker),
        actor_(place.id),
        taker_(place.life.token(place.id)),
        process_(tracker.roster.actor(place.id).identity.load().process) {}

  Pin take(Ref block, bool in_section) noexcept;

 private:
  bool may_be_published(BlockId block) const noexcept;
  Status write(PinWord pin, Word*& record) noexcept;
  Status find_group() noexcept;
  void move_down() noexcept;
  bool return_to_filled_group() noexcept;
  void keep_filled(std::uint32_t index) noexcept;
  bool try_group(std::uint32_t index) noexcept;
  void settle_in(std::uint32_t index) noexcept;

  Tracker& tracker_;
  ActorId actor_;
  std::uint64_t taker_;
  std::int32_t process_;
  PinGroup* group_ = nullptr;
  std::uint32_t index_ = 0;    // of that group
  std::uint32_t next_ = 0;     // the word of it to try first
  std::uint32_t cursor_ = 0;   // the group at which the next search begins
  std::uint64_t version_ = 0;  // of the extent, as last seen
  // The groups that it has filled in that version, oldest first from `oldest_` on.
  std::vector<std::uint32_t> filled_;
  std::size_t oldest_ = 0;
};

}  // namespace gracetree::host
