// A host follows the log, passes it on, and claims positions for itself and its subtree.
//
// - It takes only a batch that extends its own log exactly, so it never applies one twice, out of order, or
//   from another history.
// - It claims for itself only what the driver has passed, or what lies before its own join.
// - If its log shows no other member, its own claim makes a position complete, by the root's own rule.
// - It stops at the batch that removes it, so nothing freed without its claim ever reaches its driver.
#pragma once

#include "cluster/protocol/children.hpp"
#include "cluster/protocol/coordinator/waiting_room.hpp"
#include "cluster/protocol/flow/apply_meter.hpp"
#include "cluster/protocol/flow/lag_meter.hpp"
#include "cluster/protocol/host/backups.hpp"
#include "cluster/protocol/host/chase.hpp"
#include "cluster/protocol/host/freshness.hpp"
#include "cluster/protocol/host/handler_duty.hpp"
#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/host/parent_sender.hpp"
#include "cluster/protocol/host/replica_feed.hpp"
#include "cluster/protocol/host/spare_gateway.hpp"
#include "cluster/protocol/host/straggler_report.hpp"

namespace gracetree::protocol {

class HostMachine final : public Host {
 public:
  HostMachine(const Config& config, const HostStart& start, HostDriver& driver, Time now);
  bool receive(const Address& from, const Frame& frame, Time now) override;
  void arriving(const Address& peer, Time now) override;
  void unreachable(const Address& peer, Time now) override;
  Time poll(Time now) override;
  [[nodiscard]] bool has_room(Time now) const override {
    return !ledger_ || outbox_.has_room(*ledger_) || closed(now) != Refusal::kNone;
  }
  [[nodiscard]] bool sends_large_run(Time now) const override {
    return outbox_.has_uncommitted_large_run() && closed(now) == Refusal::kNone;
  }
  [[nodiscard]] std::optional<Admission> recall(const Record& record) const override;
  Admission submit(const Record& record, Time now) override;
  Admission synchronize(bool expedited, Time now) override;
  void set_notices(std::vector<Notice> notices) override;
  void set_draining(bool draining) override;
  void leave() override;
  void hand_over(Time now) override;
  [[nodiscard]] HostStatus status() const override;
  [[nodiscard]] bool is_held(Time now) const override { return feed_.is_held(now); }
  [[nodiscard]] const Ledger* ledger() const override { return ledger_.get(); }
  [[nodiscard]] Position healthy_through() const override { return std::min(healthy_, feed_.passed()); }
  [[nodiscard]] Position punctual_through() const override;
  [[nodiscard]] std::vector<const Member*> left_out() const override;
  [[nodiscard]] std::optional<Time> current_at() const override { return freshness_.current_at(); }
  void request(Control control) override;
  void set_readiness(Readiness readiness) override;
  void set_stored_files(StoredFiles stored_files) override { stored_files_ = std::move(stored_files); }

  void applied(Position position) override { feed_.applied(position); }
  void passed(Position position) override { feed_.passed(position); }
  void proven() override { retried_at_ = kLongAgo; }
  void handler_done(Position ticket) override { duty_.finish(ticket); }
  [[nodiscard]] bool awaits_handler(Position ticket) const override { return duty_.awaits(ticket); }
  void handler_abandoned(Position ticket) override { duty_.abandon(ticket); }
  void restored(std::optional<LogPoint> point) override { feed_.restored(point); }

 private:
  [[nodiscard]] bool is_checkpointer() const { return config_.coordinators.is_one(self_.address); }
  /// The cache is for children, and a checkpointer takes none.
  [[nodiscard]] std::uint64_t cache_bytes() const { return is_checkpointer() ? 0 : config_.cache_bytes; }
  [[nodiscard]] bool finished() const {
    return state_ == HostState::kLeft || state_ == HostState::kFenced || fatal_ || handed_over_;
  }
  [[nodiscard]] const Member* member() const { return ledger_ ? ledger_->find(self_.incarnation) : nullptr; }

  /// A guest's own log may end far short of this.
  [[nodiscard]] Position known_head() const { return std::max(finder_.parent_head(), log_.head().position); }
  /// A member that skips to a checkpoint keeps its old ledger until a parent sends a new one.
  [[nodiscard]] bool lacks_ledger() const {
    return !ledger_ || ledger_->point().batches < log_.head().batches;
  }
  /// Whether it can take no more of the log until its replica moves, and so has none to pass on.
  [[nodiscard]] bool clogged() const { return log_.head().offset >= feed_.room_end(); }
  [[nodiscard]] bool is_named() const { return ledger_ && ledger_->standing(self_.incarnation).named(); }
  [[nodiscard]] std::uint64_t window_end() const {
    return std::min(log_.head().offset + config_.window_bytes, feed_.room_end());
  }

  [[nodiscard]] Refusal closed(Time now) const;
  void complain(std::string problem);
  /// Stops for good, since the log is for `application`.
  void reject_application(const std::string& application, Time now);
  void finish(Departure why, Time now);
  void note_breach_logged(const Refuse& refuse);

  // From children (links.cpp).

  [[nodiscard]] std::optional<Reason> objection(Address from, const Attach& attach) const;
  /// One of its own guests, if it has enough of them and is only a guest itself.
  [[nodiscard]] std::optional<Address> follower_for(Address guest, const Attach& attach) const;
  /// Acts as the proxy of `asker`.
  void pass_to_root(Address asker, Attach attach);
  void handle(Address from, const Attach& attach, Time now);
  void answer(Address from, const Attach& attach, Time now);
  void handle(Address from, ProgressAck report, Time now) { children_.receive(from, std::move(report), now); }
  void handle(Address from, Findings findings, Time now);
  void handle(Address from, const Detach& detach, Time now) { children_.receive(from, detach, now); }
  void handle(Address /*from*/, Requests requests, Time now) { sender_.relay(std::move(requests), now); }
  void handle(Address from, const Farewell& farewell, Time now);
  void handle(Address from, const HeadRequest& request, Time now);
  void handle(Address from, Sounding sounding, Time now);
  void handle(Address /*from*/, const Echo& /*echo*/, Time /*now*/) {}
  void handle(Address /*from*/, const Lead& /*lead*/, Time /*now*/) {}
  void handle(Address /*from*/, const Recall& /*recall*/, Time /*now*/) {}
  void handle(Address /*from*/, const BatchBody& /*body*/, Time /*now*/) {}

  // From parents (links.cpp).

  void handle(Address from, const Welcome& welcome, Time now);
  void handle(Address from, const Refuse& refuse, Time now);
  void handle(Address from, const Heartbeat& heartbeat, Time now);
  void handle(Address from, const Dismiss& dismiss, Time now) { finder_.receive(from, dismiss, now); }

  void handle(Address from, const Invite& invite, Time now);
  void handle(Address from, const Grant& grant, Time now);
  void handle(Address from, Tunnel tunnel, Time now);
  void handle(Address from, const HeadNews& news, Time now) {
    backups_.receive(from, news, log_.head(), now);
  }
  /// What this host and those below it have sent up the tree may be stuck in a relay that it has gone round.
  void note_rerouted(Time now);

  // The log.

  void follow(const std::shared_ptr<const Batch>& batch, Time now);
  /// Every member has passed this position.
  void note_complete(Position through);
  void note_punctual(const std::optional<Punctual>& punctual);
  /// Gives up the cached history, and follows the log from `start`.
  void drop_cache(CacheVerdict why, const LogPoint& start, Time now);
  void restart_log(const LogPoint& start, Time now);
  /// Acts on the ledger's settings and seats, unless neither has changed after `since`.
  void note_ledger(const Ledger& ledger, Position since, Time now);

  // Membership (membership.cpp).

  void take_seat(const Ledger& ledger, Time now);
  std::vector<Control> prove_gone(const std::vector<Identity>& namesakes);

  void retry_now();

  /// Asks for whatever change to the ledger this host wants and does not see yet.
  void request_controls(const Ledger& ledger);

  // Polling.

  void poll_replica(PollClock& clock);
  /// As Attach::history.
  [[nodiscard]] History history() const;
  [[nodiscard]] bool in_step() const { return ledger_ && ledger_->point() == log_.head(); }
  [[nodiscard]] bool is_only_member() const {
    return state_ == HostState::kMember && in_step() && ledger_ && ledger_->members().size() == 1;
  }

  void poll_requests(PollClock& clock, const Ledger& ledger, ParentSender::Pace pace);
  ParentSender::Pace poll_reports(PollClock& clock);

  /// How far the host is on its way out of the cluster. Only kDraining leads back to kStaying.
  enum class Exit : std::uint8_t {
    kStaying,
    kDraining,          ///< See Host::set_draining.
    kLeaving,           ///< See Host::leave. Handlers still start, to make room for the last records.
    kDoneWithHandlers,  ///< Leaving and drained. A handler that reads would now wait at a closed door.
  };
  [[nodiscard]] bool is_leaving() const { return exit_ >= Exit::kLeaving; }

  Config config_;           ///< With the settings of the ledger,
  std::uint64_t sets_ = 0;  ///< as of this Ledger::sets().
  const Identity self_;
  HostDriver& driver_;
  const bool admitted_;
  const Lineage lineage_;
  const LogPoint first_point_;  ///< Where it began to follow the log.
  const History first_history_;
  HostState state_ = HostState::kCatchingUp;
  std::string problem_;
  bool fatal_ = false;
  bool handed_over_ = false;

  LogCache log_;
  Epoch epoch_;                     ///< Of the last batch.
  bool wave_has_records_ = false;   ///< That batch had some, so another follows when it is answered.
  std::shared_ptr<Ledger> ledger_;  ///< Never behind the log, unless lacks_ledger().
  ReplicaFeed feed_;
  ParentFinder finder_;
  ParentSender sender_;
  Backups backups_{config_, driver_, finder_};
  Subscribers subscribers_{driver_};
  Children children_;
  SpareGateway spare_{config_, driver_, finder_, children_};
  WaitingRoom<Attach> waiting_;
  Outbox outbox_;
  ApplyMeter meter_{config_};
  LagMeter lag_meter_{config_};
  StragglerReport stragglers_;
  Freshness freshness_;
  Position healthy_;
  Punctual punctual_;
  /// Only beside release 0.7.0: ancestors that the root has said to go round, for a while.
  std::vector<Address> avoided_;
  Time avoided_until_;
  Claim own_claim_;
  HandlerDuty duty_;
  std::vector<Finding> findings_;
  bool findings_changed_ = false;
  Readiness readiness_;
  StoredFiles stored_files_;

  Chase chase_;
  Exit exit_ = Exit::kStaying;
  bool has_namesake_ = false;
  Position namesakes_clear_at_;
  Time retried_at_ = kLongAgo;
  unsigned breach_announcements_ = 0;
};

}  // namespace gracetree::protocol
