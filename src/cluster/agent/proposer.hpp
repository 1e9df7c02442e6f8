// Asks the root's replica for the records that are due by the root's clock, and gives them to the log.
// While that replica lags, it asks a deputy too.
#pragma once

#include "cluster/agent/deputy.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"

namespace gracetree::cluster {

class Proposer {
 public:
  Proposer(Context& context, const Replica& replica, Applier& applier, protocol::Coordinator& machine)
      : context_(context), replica_(replica), applier_(applier), machine_(machine) {
    applier.on_proposal([this](const Proposal& proposal) { return log(proposal); });
  }

  /// To be called when the applier has moved, and with each tick.
  void poll();

 private:
  void ask_own_replica();
  void ask_deputy();
  bool log(const Proposal& proposal);
  void poll_after(std::chrono::milliseconds wait);

  Context& context_;
  const Replica& replica_;
  Applier& applier_;
  protocol::Coordinator& machine_;
  asio::steady_timer timer_{context_.io};
  LogTime awaited_ =
      LogTime::max();        // Only an earlier time is news. The least while a proposal is under way.
  std::uint64_t waits_ = 0;  // A timer that has already gone off cannot be cancelled.
  std::optional<protocol::Time> asked_own_at_;  // Until the applier answers.

  Deputies deputies_{context_};
  asio::steady_timer deputy_timer_{context_.io};
  bool is_asking_deputy_ = false;  // The pause after its answer counts.
  // The log's last record at `noted_at_`, and at the time before. A replica that lacks the older one lags.
  protocol::Position noted_, overdue_;
  protocol::Time noted_at_ = protocol::kLongAgo;
};

}  // namespace gracetree::cluster
