// A coordinator's work during one epoch as the root: it orders records, commits them, and finds what is
// complete.
//
// No record leaves the root before it is committed. A root that has been replaced can commit nothing, and
// what it says is complete is so all the same, so it can do no harm.
#pragma once

#include "cluster/protocol/coordinator/backfill.hpp"
#include "cluster/protocol/coordinator/lag_watch.hpp"
#include "cluster/protocol/coordinator/load_watch.hpp"
#include "cluster/protocol/coordinator/pipeline.hpp"
#include "cluster/protocol/coordinator/reach_watch.hpp"
#include "cluster/protocol/coordinator/straggler_watch.hpp"
#include "cluster/protocol/coordinator/survey.hpp"
#include "cluster/protocol/coordinator/trimmer.hpp"
#include "cluster/protocol/flow/intake.hpp"
#include "cluster/protocol/flow/load_turns.hpp"
#include "cluster/protocol/flow/pacer.hpp"
#include "cluster/protocol/flow/slowdown.hpp"
#include "cluster/protocol/flow/waves.hpp"
#include "cluster/protocol/flow/writers.hpp"

namespace gracetree::protocol {

class Root : private RootState {
 public:
  /// `replayed` and `cache` end at the store's head, which this coordinator owns. `succeeds` is as for
  /// MemberWatch.
  Root(const Config& settings, CoordinatorDriver& process, LogStore& claimed, Ledger replayed, LogCache cache,
       Sightings& sightings, bool succeeds, Time now);
  Root(const Root&) = delete;
  Root& operator=(const Root&) = delete;

  void receive(Address from, Message message, Time now);
  void arriving(Address peer, Time now) { children.arriving(peer, now); }
  void unreachable(Address peer) { children.unreachable(peer); }
  /// Throws Malformed if the store returned something that is not a batch.
  void receive(const LogStore::News& news, Time now);
  void poll(PollClock& clock);
  void fence(Incarnation incarnation, FencedBy by) {
    intake_.add(Remove{
        .incarnation = incarnation, .why = Departure::kFenced, .powered_off = by == FencedBy::kProgram});
  }
  bool propose(const Record& record) { return intake_.add_own(record, store.head().owner); }
  void propose(Control control) {
    if (losses_.allows(control)) intake_.add(std::move(control));
  }
  [[nodiscard]] const Ledger& committed() const { return ledger; }
  void save_sightings() { watch_.save_sightings(); }
  void resign();
  /// While this is set, it starts no write to the store.
  void hold_writes(bool holds) { holds_writes_ = holds; }
  void set_distance(Duration round_trip) { pipeline_.set_distance(round_trip); }

  /// Whether a standby has answered lately. If none has, this root is on the smaller side of a cut.
  [[nodiscard]] bool connected(Time now) const {
    return config.coordinators.is_lone() ||
           now - contact_at_ < 4 * config.heartbeat + driver.allowance(contact_);
  }
  [[nodiscard]] bool any_missing() const { return watch_.any_missing(); }
  [[nodiscard]] std::optional<Duration> outdone_for(Time now) const { return reach_.outdone_for(now); }
  [[nodiscard]] std::optional<bool> has_logged(const LogPoint& point) const;
  void describe(ClusterStatus& status, Time now) const;

 private:
  void take_requests(Requests requests, Time now);
  void take_control(Control control, Time now);
  void take_removal(Remove remove, Time now);
  void follow_coordinators(Time now);
  void note_commit(const Pipeline::Proposal& proposal, Time now);

  void poll_claims(PollClock& clock);
  [[nodiscard]] std::optional<std::uint64_t> paced_by() const;
  void poll_standings(Time now);
  void poll_members(PollClock& clock, const MemberSet& cover);
  void poll_files(PollClock& clock);
  void poll_commit(PollClock& clock);
  /// Returns false if there was nothing to put in one.
  bool propose_batch(Time now);
  [[nodiscard]] Pipeline::Envelope envelope(Time now) const;
  [[nodiscard]] std::uint64_t room() const;
  bool batch_due(PollClock& clock);
  [[nodiscard]] Duration batch_interval() const;
  [[nodiscard]] bool frees_due() const;
  [[nodiscard]] bool frees_awaited() const;
  [[nodiscard]] bool standby_missing(Time now) const;

  void describe_members(ClusterStatus& status) const;

  MemberWatch watch_;
  LagWatch lag_;
  StragglerWatch stragglers_{*this};
  Survey survey_{*this};
  LossWatch losses_;
  ReachWatch reach_;
  Reception reception_;
  Backfill backfill_;
  Trimmer trimmer_;
  LoadWatch load_;
  LoadTurns turns_{config, ledger};
  Pipeline pipeline_{*this};
  Intake intake_;
  Slowdown slowdown_;
  Pacer pacer_;
  Writers writers_;
  Waves waves_;

  const History history_;
  bool holds_writes_ = false;
  Position complete_;
  Time batch_at_ = kLongAgo;
  Time records_at_ = kLongAgo;  ///< Of the last batch that had more than news of frees.
  Time write_at_ = kLongAgo;
  Time hurried_at_ = kLongAgo;  ///< When an expedited request last cut the gap between batches.
  std::size_t unanswered_ = 0;  ///< Batches that some attached member has not passed, up to `max_waves`.
  Duration unanswered_for_{};   ///< The age of the oldest such batch.

  Address contact_ = 0;  ///< The standby that answered last.
  Time contact_at_;
  std::map<Address, Time> answered_at_;  ///< By coordinator.
  Time invited_at_ = kLongAgo;
  Time trim_checked_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
