// Asks the root's replica for the records that are due by the root's clock, and gives them to the log.
#pragma once

#include "cluster/agent/apply/applier.hpp"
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
};

}  // namespace gracetree::cluster
