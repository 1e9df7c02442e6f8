// Drives protocol::Host: on a host as a member, and on a coordinator as the checkpointer of checkpoints.
#pragma once

#include "cluster/agent/apply/unconfirmed_replica.hpp"
#include "cluster/agent/checkpoints/given_up_changes.hpp"
#include "cluster/agent/deputy.hpp"
#include "cluster/agent/fencing/mappings.hpp"
#include "cluster/agent/fencing/prover.hpp"
#include "cluster/agent/handlers/handlers.hpp"
#include "cluster/agent/handlers/pending_handlers.hpp"
#include "cluster/agent/identity/folder.hpp"
#include "cluster/agent/identity/membership.hpp"
#include "cluster/agent/identity/roster_follower.hpp"
#include "cluster/agent/logged_settings.hpp"
#include "cluster/agent/notices.hpp"
#include "cluster/agent/replica_role.hpp"
#include "cluster/agent/stage_clock.hpp"
#include "cluster/agent/submit/gateway.hpp"

namespace gracetree::cluster {

class HostRole : private Networked<protocol::HostDriver> {
 public:
  HostRole(Context& context, Domain& domain, Replica& replica, ResumeState& resume, Folder& folder,
           Gateway& gateway);
  ~HostRole() override;

  /// False if the frame is malformed.
  bool receive(MemberIndex from, const protocol::Frame& frame);
  void arriving(MemberIndex peer);
  void unreachable(MemberIndex peer);
  protocol::Time poll();
  /// To be called a few times a second.
  void tick();
  /// The last call, when the agent stops: see protocol::Host::hand_over.
  void hand_over();

  /// Null unless this host is a member.
  [[nodiscard]] protocol::Host* member() const;
  [[nodiscard]] const protocol::Ledger* current_ledger() const;
  void join();
  /// False while handlers have yet to return. The leave then goes on by itself, and a later call tells
  /// whether it has begun. Throws Error if it is refused.
  bool leave(LeaveUntil until);
  [[nodiscard]] std::vector<std::string> hosts_behind() const;
  /// Of every host that the log remembers, removed ones too. Throws Error until this member follows the log.
  [[nodiscard]] std::map<MemberId, std::string> host_names() const;
  void describe(NodeStatus& status) const;
  [[nodiscard]] Applier& applier() { return applier_; }
  [[nodiscard]] const MemberFiles& files() const { return replica_.files(); }
  [[nodiscard]] MemberFiles& files() { return replica_.files(); }
  /// For a coordinator: whether its disk has yet to get files that the log needs.
  [[nodiscard]] bool awaits_checkpoint() const;

 private:
  void send(const protocol::Address& to, protocol::Frame frame) override;
  void apply(protocol::Delivery batch) override;
  void complete(protocol::Position through) override;
  void reclaim(protocol::Position through) override { applier_.complete(through); }
  void pass_applied() override;
  [[nodiscard]] protocol::Position released() const override { return applier_.released(); }
  void state_changed(protocol::HostState state) override;
  void accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) override;
  void withdrawn() override { gateway_.ask_again(); }
  void run_handler(const protocol::HandlerCall& call) override;
  bool proves_gone(const protocol::Identity& earlier) override;
  [[nodiscard]] protocol::Duration booted_ago(const protocol::Identity& earlier) const override {
    return prover_.booted_ago(earlier);
  }
  [[nodiscard]] std::string root_boot() const override;
  [[nodiscard]] bool proof_pending() const override { return prover_.undecided(); }
  void fetch_checkpoint(protocol::Position at_least) override;
  void replay_cache() override;
  void cache_judged(protocol::CacheVerdict verdict) override { applier_.cache_judged(verdict); }
  void warn(std::string_view text) override;

  void recover();
  void end_doubt();
  void start(const protocol::LogPoint& checkpoint);
  void end_incarnation();
  void finish_leaving();
  void set_draining(bool draining);
  /// Begins the leave once no handler runs. Throws Error, and gives the leave up, if a processor is reading
  /// then.
  bool leave_if_drained();
  void withdraw_handlers(const std::function<bool(protocol::Position ticket)>& unwanted);
  /// Names an earlier incarnation that this host cannot release, and says why. Empty if there is none.
  [[nodiscard]] std::string unreleased() const;
  void note_application();
  void note_marks();
  void note_restored(std::optional<protocol::LogPoint> point);
  void follow_if_ready();
  void look_at_files();
  void publish();
  bool try_handler_again(protocol::Position ticket);
  [[nodiscard]] Progress progress() const;
  [[nodiscard]] Punctual punctual() const;

  Gateway& gateway_;
  ResumeState& resume_;
  Folder& folder_;
  HostMembership membership_;
  RosterFollower roster_{context_, resume_};
  std::string in_the_way_;     // A reader that keeps the host from starting a session.
  std::string unsaved_leave_;  // Why the folder does not say yet that the host has left.
  bool draining_ = false;  // A leave waits for handlers, which may need to read, before it closes the domain.
  bool join_wanted_ = false;
  std::size_t killed_ = 0;  // Reader processes, after a fence.
  Prover prover_;
  std::unique_ptr<protocol::Host> host_;
  protocol::HostState session_ = protocol::HostState::kCatchingUp;  // As host_ last said.
  bool restoring_ = false;  // The applier has yet to end a restore, or the work of an earlier host_.
  protocol::Position received_;
  protocol::Position in_force_;
  protocol::Position quiet_through_;  // Every record through this is in force.
  Applier::Marks marks_;
  StageClock applying_;
  StageClock passing_;
  protocol::Time joined_at_;
  protocol::Time looked_at_files_;
  std::int64_t checkpoint_written_ = 0;
  SegmentName segment_;
  Notices notices_;
  ReplicaRole replica_;
  Applier& applier_ = replica_.applier();
  Deputy deputy_{context_, applier_};
  Handlers handlers_;
  PendingHandlers pending_handlers_;
  LoggedSettings settings_{context_, resume_, [this] { return host_.get(); }};
  UnconfirmedReplica unconfirmed_;
  bool recovering_ = false;
  bool doubts_disk_ =
      false;  // The replica is unconfirmed, and etcd has yet to take this disk for one of its log.
  std::optional<GivenUpChanges> given_up_;  // On a coordinator.
};

}  // namespace gracetree::cluster
