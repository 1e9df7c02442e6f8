// A coordinator's work during one epoch as the root.
//
// Nothing leaves the root before it is committed: neither a record nor the word that something may be freed.
// A root that has been replaced can commit nothing, so it can change nothing.
#pragma once

#include <random>

#include "cluster/protocol/coordinator/convoys.hpp"
#include "cluster/protocol/coordinator/coverage.hpp"
#include "cluster/protocol/coordinator/free_times.hpp"
#include "cluster/protocol/coordinator/intake.hpp"
#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::protocol {

class Root {
 public:
  /// `ledger` and `log` end at the store's head, which this coordinator owns. `succeeds` is as for Watch.
  Root(const Config& config, CoordinatorDriver& driver, LogStore& store, Ledger ledger, LogCache log,
       bool succeeds, Time now);
  Root(const Root&) = delete;
  Root& operator=(const Root&) = delete;

  void receive(Address from, Message message, Time now);
  void unreachable(Address peer) { children_.forget(peer); }
  /// Throws Malformed if the store returned something that is not a batch.
  void receive(const LogStore::News& news, Time now);
  void poll(Turn& turn);
  void fence(Incarnation incarnation);
  void resign();

  /// Whether a standby has answered lately. If none has, this root is on the smaller side of a cut.
  [[nodiscard]] bool connected(Time now) const {
    return config_.coordinators == 1 || now - contact_at_ < 4 * config_.heartbeat;
  }
  [[nodiscard]] bool any_missing() const { return watch_.any_missing(); }
  void describe(ClusterStatus& status, Time now) const;

 private:
  void admit(Address from, const Attach& attach, Time now);
  std::optional<Refuse> objection(Address from, const Attach& attach, Time now);
  std::optional<Refuse> check_history(Address from, const Attach& attach, Time now);
  std::optional<Address> choose_relay();
  void note_lost_log(Address from, Incarnation incarnation, Time now);
  [[nodiscard]] bool log_lost(Time now) const { return now - log_lost_at_ < 2 * config_.unavailable_after; }

  void poll_claims(Turn& turn);
  void poll_backfill(Turn& turn);
  void poll_trim(Turn& turn);
  void poll_commit(Turn& turn);
  [[nodiscard]] Duration batch_gap(Time now) const;
  [[nodiscard]] bool frees_due() const;
  [[nodiscard]] bool standby_missing(Time now) const;

  const Config& config_;
  CoordinatorDriver& driver_;
  LogStore& store_;
  Ledger ledger_;
  LogCache log_;
  Children children_;
  Convoys convoys_;
  Intake intake_;
  Watch watch_;
  FreeTimes free_times_;
  std::minstd_rand random_;

  Position complete_;
  std::shared_ptr<const Batch> committing_;
  Time batch_at_ = kLongAgo;
  Time write_at_ = kLongAgo;
  bool stuck_ = false;          ///< The last try found nothing that fits, and nothing has changed since.
  std::deque<Position> waves_;  ///< Batches that some attached member has not passed.
  Position expedited_through_;

  Time contact_at_;
  std::vector<Time> answered_at_;  ///< By coordinator.
  Time read_at_;
  Time rested_at_ = kLongAgo;  ///< From that read of the store.
  Time invited_at_ = kLongAgo;
  Time trim_checked_at_ = kLongAgo;
  Time restoring_at_ = kLongAgo;  ///< When a host was last told to fetch a checkpoint.
  std::map<Address, Time> ahead_since_;
  Time log_lost_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
