// Decides how the staged load ends.
//
// - A Switch waits until a majority of the coordinators has flushed the file. That alone is needed for
// safety.
// - It waits until as many have built the file, since they write the checkpoints and the image for a
//   rollback. A coordinator that is short of memory aborts the load, while that can still be done.
// - It also waits for the members to be ready, so that frees are not held while they build. That is a hint: a
//   silent member is not waited for, nor for long is one that takes far longer than half of them.
// - Such a member cannot tell of a shortage, so the memory that it had when it joined must hold what the
//   coordinators say the file takes.
// - It waits as long for the root's own build, before which the root can propose nothing about the file.
// - A load that its origin no longer says it wants is aborted, so a killed loader blocks no other.
// - A Switch follows only records that the loader itself has confirmed. So a load never supersedes what was
//   sent after its loader was killed, however slowly that dies. SwitchHold makes the pause for this.
// - A load is aborted if the members are ready for it and the coordinators take far longer still to flush or
//   build it, counted from when the file last made its way to one of them.
#pragma once

#include "cluster/protocol/coordinator/switch_hold.hpp"

namespace gracetree::protocol {

class LoadWatch {
 public:
  explicit LoadWatch(const RootState& root) : root_(root) {}

  /// `silent` counts the members that have been named. Returns an Abort that is due.
  std::optional<Abort> poll(std::size_t silent, PollClock& clock);
  /// The Stage to switch to, as of the last poll.
  [[nodiscard]] const Stage* due() const;
  /// Whether runs must stay out of the log, as of the last poll.
  [[nodiscard]] bool holds_runs() const { return due_ && hold_.holds_runs() && is_staged(); }

 private:
  [[nodiscard]] bool flushed(const FileId& file) const;
  [[nodiscard]] bool root_is_building() const;
  /// Whether the load of the last poll has yet to end.
  [[nodiscard]] bool is_staged() const;

  const RootState& root_;
  std::uint64_t number_ = 0;  ///< Of the load that the rest is about, as in Readiness.
  Time since_;
  Time wanted_at_;
  Time needed_at_;                  ///< When it was last wanted, or had too few copies.
  std::optional<Time> give_up_at_;  ///< On the members that are not ready.
  std::optional<Time> flush_deadline_;
  std::optional<Time> build_deadline_;
  bool due_ = false;  ///< But for the loader's confirmation.
  Position confirmed_;
  SwitchHold hold_;
};

}  // namespace gracetree::protocol
