// The operator's view of the cluster-wide handlers that have not run, and the way to give some up.
#pragma once

#include "cluster/agent/context.hpp"

namespace gracetree::cluster {

class PendingHandlers {
 public:
  /// Serves the verbs "handlers" and "drop-handlers".
  explicit PendingHandlers(Context& context);

  /// To be called a few times a second. The first member appends a notice for each kind that no member runs.
  void tick(protocol::Incarnation self, std::vector<protocol::Notice>& notices);

 private:
  [[nodiscard]] protocol::Host& member() const;
  /// Asks the root to mark handlers that are due as handled. Returns how many the ledger still holds.
  std::size_t drop(HandlerKind kind, Position first, Position last);

  Context& context_;
  protocol::Time looked_at_;
  std::vector<protocol::Notice> unowned_;
};

}  // namespace gracetree::cluster
