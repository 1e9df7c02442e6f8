// Drives protocol::Host: on a host as a member, and on a coordinator as the keeper of checkpoints.
#pragma once

#include <set>

#include "cluster/agent/applier.hpp"
#include "cluster/agent/folder.hpp"
#include "cluster/agent/gateway.hpp"
#include "cluster/agent/handlers.hpp"
#include "cluster/agent/notices.hpp"
#include "cluster/agent/prover.hpp"

namespace gracetree::cluster {

class HostRole : private Networked<protocol::HostDriver> {
 public:
  HostRole(Context& context, Domain& domain, Replica& replica, const Folder& folder, Gateway& gateway);
  ~HostRole() override;

  /// False if the frame is malformed.
  bool receive(MemberIndex from, const protocol::Frame& frame);
  void unreachable(MemberIndex peer);
  protocol::Time poll();
  /// To be called a few times a second.
  void tick();

  /// Null unless this host is a member.
  [[nodiscard]] protocol::Host* member() const;
  void join();
  void leave();
  void describe(NodeStatus& status) const;
  [[nodiscard]] bool awaits_checkpoint() const { return !host_ || host_->status().awaits_checkpoint; }

 private:
  void apply(protocol::Delivery batch) override;
  void state_changed(protocol::HostState state) override;
  void accepted(protocol::Sequence first, std::uint32_t count, protocol::Position position) override;
  void run_handler(const protocol::HandlerCall& call) override;
  bool proves_gone(const protocol::Identity& earlier) override;
  [[nodiscard]] bool proof_pending() const override { return prover_.undecided(); }
  void write_checkpoint() override;
  void fetch_checkpoint(protocol::Position at_least) override;
  void warn(std::string_view text) override;

  void start(const protocol::LogPoint& checkpoint);
  void end_tenure();
  void note_marks();
  [[nodiscard]] Standing standing() const;
  [[nodiscard]] Progress progress() const;

  Domain& domain_;
  Gateway& gateway_;
  Ledger& ledger_;
  Prover prover_;
  std::unique_ptr<protocol::Host> host_;
  protocol::HostState state_ = protocol::HostState::kCatchingUp;
  protocol::Position received_;
  protocol::Position in_force_;
  Applier::Marks marks_;
  Notices notices_;
  Applier applier_;
  Handlers handlers_;
};

}  // namespace gracetree::cluster
