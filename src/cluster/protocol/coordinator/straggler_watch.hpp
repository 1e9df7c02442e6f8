// Ends the healthy wait without its stragglers, long before the root may name them as behind.
//
// - The result is a position together with every member that is not known to have passed it. Both come from
//   claims alone, so the result is true whatever the clock says, and stays true under any later root.
// - A member that the log names as behind, or whose agent has said that it stops, is left out at once.
// - Any other is left out only once it counts as absent. That is soon if it stands still and its own fault is
//   the only explanation. It takes longer if it may only be on its way round a failed relay, if many are
//   overdue at once, or if it is still moving.
// - After a takeover, all members work off the writers' backlog at once. One that has passed a batch of the
// new
//   root then counts as busy for a while, whatever it seems to be.
// - An absent member still gets its time for each wave, so that a hiccup leaves it out of few. Once it is
//   overdue by the widest margin, later waves no longer wait for it.
// - Most members are never left out.
// - Nothing here is an alert, or bears on what is in force, freed or trimmed.
//
// journal/backups-and-stragglers.md has what each rule gains.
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
  /// While a wave is overdue, what all but the stragglers have passed. They must not space out the batches.
  [[nodiscard]] Position answered() const { return answered_; }

 private:
  struct Stopping {
    Session session;
    Time at;
  };

  /// Lists the members that no wait is held up for.
  void list_excused();
  /// The members that had joined by `position`, less the `spared` and those that claims show to have passed
  /// it.
  [[nodiscard]] MemberSet short_of(Position position, MemberSet spared = {}) const;
  /// The furthest that claims show all members to have passed, but for the `spared` and `others` more.
  [[nodiscard]] Position passed_but_for(MemberSet spared, std::size_t others) const;
  /// The excused and the absent.
  [[nodiscard]] MemberSet unawaited() const;
  /// The excused, and the absent that have used up even the widest margin for some wave.
  [[nodiscard]] MemberSet long_gone(Time now) const;
  /// The members whose agents answer, the busy and the excused.
  [[nodiscard]] MemberSet answering() const;
  /// So many may fail at one moment by chance.
  [[nodiscard]] std::size_t few() const;
  void list_claims();
  bool raise_floor();
  void forget_returned(Time now);
  void list_busy(Time now);
  void time_waves(Position current, PollClock& clock);
  /// Whoever has not passed this position is overdue by the margin.
  [[nodiscard]] Position overdue(Duration margin, Time now) const;
  void find_absent(PollClock& clock);
  [[nodiscard]] bool hangs_from(MemberBit slot, const MemberSet& relays) const;

  const RootState& root_;
  std::vector<const Claim*> claims_;  ///< The children's and `floor_`, highest first, during measure().
  std::map<Incarnation, Stopping> stopping_;
  MemberSet excused_;
  std::optional<Position> listed_at_;  ///< The change of the ledger that it reflects.
  MemberSet absent_;
  const Position inherited_ = root_.ledger.point().position;
  std::optional<Time> began_at_;
  MemberSet busy_;  ///< While this root is new, the members that have passed a batch of its own.

  WaveTimer all_;   ///< Until every member that is not named has passed a wave,
  WaveTimer most_;  ///< and until all but a few have.
  Position most_passed_;
  Position half_passed_;
  std::deque<std::pair<Time, Position>>
      leads_;                       ///< When half of the members will have been ahead long enough,
  Position led_;                    ///< and the last position for which they have.
  Claim floor_;                     ///< What all but the unawaited have passed,
  Time floor_moved_at_ = kLongAgo;  ///< and when the last of them last moved.

  std::optional<Punctual> punctual_;
  Position logged_;  ///< Of the last result that a batch has carried.
  Position answered_;
};

}  // namespace gracetree::protocol
