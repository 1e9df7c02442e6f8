// Names the members that are behind or slow, and finds how far the others have passed.
//
// - A name is logged before anything rests on it. It bears on the healthy position and, if blocks are
//   reclaimed by host, on the caps, the pace and trimming. It never bears on what is in force.
// - A member stops being behind only once it has passed all that any root has excused it from. So whoever has
//   not passed a healthy position is named in every ledger from then on, until it has.
// - A flood makes many hosts late or busy at once. So at most half of those that answer are named for being
//   late, at most two or a tenth as slow, and none as slow while most are busy. But a flood moves: hosts that
//   have stood still for seconds are named as long as one host is left.
// - Naming takes longer than a record may wait. So if blocks are reclaimed by host, the pace follows the
//   leading member for as long as there is no flood and all who trail could be named as slow.
#pragma once

#include "cluster/protocol/coordinator/member_watch.hpp"
#include "cluster/protocol/coordinator/root_state.hpp"
#include "cluster/protocol/flow/lag_meter.hpp"

namespace gracetree::protocol {

class LagWatch {
 public:
  /// What the pacer makes of the members' progress.
  struct Pacing {
    std::uint64_t window = 0;
    bool has_runs = false;  ///< Records wait at the root.
  };

  LagWatch(RootState& root, const MemberWatch& members);

  /// To be called at each poll, with the children's claim and progress, and what is complete.
  void measure(const Claim& all, const Progress& progress, Position complete, PollClock& clock);
  /// The standings that the log should have and lacks.
  std::vector<Standing> poll(Pacing pacing, Time now);

  /// Every member has passed this, but for those that are behind.
  [[nodiscard]] Position current() const { return current_; }
  /// The same, as long as those are the fewer.
  [[nodiscard]] Position healthy() const { return healthy_; }
  /// The claim of the members that answer and are not behind.
  [[nodiscard]] const Claim& claim() const { return report_.healthy_claim(); }
  /// The offset that the pacer is to follow.
  [[nodiscard]] std::optional<std::uint64_t> pace() const {
    return follows_lead_ ? report_.progress.lead : slowest();
  }

 private:
  /// The offset of the slowest member that writers may have to wait for.
  [[nodiscard]] std::optional<std::uint64_t> slowest() const {
    return root_.config.reclaims_by_host ? report_.progress.pace : report_.progress.applied;
  }
  /// What the log has, or is about to have.
  [[nodiscard]] Standing standing(const Member& member) const;
  void propose(const Member& member, bool Standing::*name, bool value);
  [[nodiscard]] std::size_t count_answering(bool Standing::*name) const;
  void list_behind();
  void remember_claims();
  void name_silent(Time now);
  void name_late(Time now);
  /// Whether the member is known to lag through its own fault, and not in a flood.
  [[nodiscard]] bool lags_alone(const Member& member) const;
  [[nodiscard]] MemberSet late_members(Time now) const;
  void blame_pacesetter(std::uint64_t window, Duration elapsed, Time now);
  void name_losing();
  void name_slow(const Member& member);
  [[nodiscard]] std::size_t most_slow() const;
  [[nodiscard]] std::size_t count_trailing() const;
  [[nodiscard]] bool is_flooded(std::uint64_t window, Time now) const;
  void clear_names(Time now);
  void route_round_laggards(Time now);

  RootState& root_;
  const MemberWatch& members_;
  LagMeter meter_;
  ProgressAck report_;        ///< What the root would tell a parent.
  const Position inherited_;  ///< No earlier root excused a member from more.
  Position current_;
  Position healthy_;

  Time moved_at_;                      ///< When `current_` last rose, or was at the head.
  MemberSet excusable_;                ///< Behind, with no return proposed,
  std::size_t behind_ = 0;             ///< and how many are behind at all,
  std::optional<Position> listed_at_;  ///< as of this change of the ledger.

  /// The most that a claim has said of each slot. As in a late claim, that is before a new holder's join.
  std::vector<Position> passed_;
  Claim remembered_;  ///< The least of those, among the members that are not excusable.

  std::map<Incarnation, Standing> proposed_;
  std::map<Incarnation, Time> late_since_;
  std::map<Incarnation, Time> silent_at_;         ///< Of members that are silent, or have just returned.
  std::map<Incarnation, Duration> blamed_for_;    ///< Less the time since with no lag.
  std::map<Incarnation, Time> keeping_up_since_;  ///< Of slow members.
  std::size_t answering_ = 0;
  bool follows_lead_ = false;
  Time polled_at_ = kLongAgo;
  Time held_at_ = kLongAgo;  ///< When records last waited while the slowest member was a window behind.
  Time routed_at_ = kLongAgo;
  Position routed_at_head_;
};

}  // namespace gracetree::protocol
