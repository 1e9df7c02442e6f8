// Ends the healthy wait without a few stragglers, long before the root may name them as behind.
//
// - The result is a position together with every member that is not known to have passed it. Both come from
//   claims alone, so the result is true whatever the clock says, and stays true under any later root.
// - A member is left out once it is overdue, if there are few such. One that the log names as behind, or
// whose
//   agent has said that it stops, is left out at once. Most members are never left out.
// - Nothing here is an alert, or bears on what is in force, freed or trimmed.
#pragma once

#include "cluster/protocol/coordinator/root_state.hpp"
#include "cluster/protocol/wave_timer.hpp"

namespace gracetree::protocol {

class StragglerWatch {
 public:
  explicit StragglerWatch(const RootState& root) : root_(root) {}

  void receive(const Farewell& farewell, Time now);
  /// To be called at each poll, with LagWatch's current and healthy positions.
  void measure(Position current, Position healthy, PollClock& clock);

  /// The latest result, while it is ahead of the healthy position.
  [[nodiscard]] const std::optional<Punctual>& punctual() const { return punctual_; }
  /// The result for the next batch, unless an earlier one has carried it.
  std::optional<Punctual> take_unlogged();
  /// Whether hosts that get no Grant have yet to hear of a result that ends a wait.
  [[nodiscard]] bool has_unlogged() const;
  /// Whether several hosts are overdue with the last record, and too few batches have followed it for their
  /// backups to speak. Their relay may have died after it had passed that record on.
  [[nodiscard]] bool wants_empty_batch() const { return wants_empty_batch_; }
  /// While a wave is overdue, what all but a few stragglers have passed. They must not space out the batches.
  [[nodiscard]] Position answered() const { return answered_; }

 private:
  struct Stopping {
    Session session;
    Time at;
  };

  /// The members that no wait is held up for.
  [[nodiscard]] MemberSet excused() const;
  /// The members that had joined by `position`, less those that claims show to have passed it.
  [[nodiscard]] MemberSet short_of(Position position, std::span<const Claim* const> claims) const;
  /// The furthest that claims show all members to have passed, but for the excused and `others` more.
  [[nodiscard]] Position passed_but_for(MemberSet excused, std::size_t others,
                                        std::span<const Claim* const> claims) const;
  void forget_returned(std::span<const Claim* const> claims, Time now);

  const RootState& root_;
  WaveTimer timer_;
  std::map<Incarnation, Stopping> stopping_;
  std::optional<Punctual> punctual_;
  Position logged_;  ///< Of the last result that a batch has carried.
  Position answered_;
  Position most_answered_;
  WaveTimer answers_;  ///< Of when that rose.
  Position last_record_;
  std::uint64_t last_record_batch_ = 0;
  bool wants_empty_batch_ = false;
};

}  // namespace gracetree::protocol
