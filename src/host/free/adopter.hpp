// Finishing what dead actors left: their replace(), their sections, their drafts and their claimed free.
//
// Adoption is not claimed. Every step is a swap from a state that only the dead actor could have left, or
// queues a free that runs once however often it is queued. So any number of adopters may work on one actor,
// and be paused or killed anywhere. What an adopter reads counts only if the place is still dead afterwards,
// since the first to finish lets a new thread in.
#pragma once

#include "host/write/appender.hpp"

namespace gracetree::host {

class Adopter {
 public:
  // `self` is the calling thread's place.
  Adopter(Tracker& tracker, Place self) : tracker_(tracker), appender_(tracker, self, QueueUse::adopting) {}

  // True if the actor was dead.
  bool adopt_if_dead(ActorId id, bool closely) noexcept;

 private:
  bool unchanged(Place dead) const noexcept { return tracker_.roster.life(dead.id) == dead.life; }
  void judge_intent(Place dead) noexcept;
  void publish_drafts(Place dead) noexcept;
  void leave_tree(Place dead) noexcept;
  bool finish_intent(Place dead) noexcept;
  void free_drafts(Place dead) noexcept;
  bool requeue_claim(Place dead) noexcept;
  bool enqueue(const FreeParams& terms, FreeId id, Ticket ticket,
               std::span<const BlockVersion> blocks) noexcept;

  Tracker& tracker_;
  Appender appender_;
};

}  // namespace gracetree::host
