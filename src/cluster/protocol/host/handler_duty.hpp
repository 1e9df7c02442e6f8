// The cluster-wide handlers that one session owns: each is started once, and reported until the log agrees.
#pragma once

#include <set>
#include <utility>

#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::protocol {

class HandlerDuty {
 public:
  /// Starts those that have become due, or have been inherited.
  void start_due(const Ledger& ledger, Incarnation self, HostDriver& driver) {
    if (ledger.members_changed_at() != members_seen_) {
      members_seen_ = ledger.members_changed_at();
      scanned_through_ = {};
    }
    const auto& handlers = ledger.handlers();
    for (auto it = handlers.upper_bound(scanned_through_); it != handlers.end(); ++it) {
      const auto& [ticket, handler] = *it;
      if (ticket > ledger.freed_through()) break;
      if (handler.owner != self || finished_.contains(ticket) || abandoned_.contains(ticket) ||
          !running_.insert(ticket).second)
        continue;
      driver.run_handler({ticket, handler.kind, handler.payload.bytes, handler.maybe_ran, handler.history});
    }
    scanned_through_ = ledger.freed_through();
  }

  void finish(Position ticket) {
    if (running_.erase(ticket) == 0) return;
    finished_.insert(ticket);
    unreported_.push_back(ticket);
  }

  /// The handler is not started again in this session.
  void abandon(Position ticket) {
    if (running_.erase(ticket) != 0) abandoned_.insert(ticket);
  }

  /// Forgets those that the log has marked, and reports the rest again.
  void retry(const Ledger& ledger) {
    for (auto* tickets : {&finished_, &abandoned_})
      std::erase_if(*tickets, [&](Position ticket) { return !ledger.handlers().contains(ticket); });
    unreported_.assign(finished_.begin(), finished_.end());
  }

  std::vector<Position> take_unreported() { return std::exchange(unreported_, {}); }
  [[nodiscard]] bool awaits(Position ticket) const { return running_.contains(ticket); }
  [[nodiscard]] bool has_finished() const { return !finished_.empty(); }
  [[nodiscard]] bool idle() const { return running_.empty() && finished_.empty(); }

 private:
  Position members_seen_;
  Position scanned_through_;
  std::set<Position> running_;
  std::set<Position> finished_;
  std::set<Position> abandoned_;
  std::vector<Position> unreported_;
};

}  // namespace gracetree::protocol
