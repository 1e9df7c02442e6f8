// Starts, repeats and withdraws the cluster-wide handlers that the log gives this host.
#include "cluster/agent/host_role.hpp"

namespace gracetree::cluster {

bool HostRole::try_handler_again(protocol::Position ticket) {
  if (!host_) return false;
  // When this host has left, the log gives its handlers to another.
  const auto* ledger = host_->ledger();
  const bool again = membership_.state() != Membership::State::leaving && ledger != nullptr &&
                     ledger->handlers().contains(ticket);
  if (!again) host_->handler_abandoned(ticket);
  return again;
}

void HostRole::withdraw_handlers(const std::function<bool(protocol::Position)>& unwanted) {
  for (const auto ticket : handlers_.withdraw(unwanted)) host_->handler_abandoned(ticket);
}

void HostRole::run_handler(const protocol::HandlerCall& call) {
  // A handler is due only after this member has applied its record, so the verdict is known.
  if (context_.verdicts.bars_handler(call.ticket)) return host_->handler_done(call.ticket);
  handlers_.run(call);
}

}  // namespace gracetree::cluster
