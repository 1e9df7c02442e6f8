// Another member's replica proposes in place of the root's while that lags, as after a restart.
//
// The root gives the time and logs the record, so no other clock counts. A proposal carries its conditions,
// so it does no harm if two replicas make it.
#pragma once

#include "cluster/agent/apply/applier.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::cluster {

/// Every member's side: Service::kProposal.
class Deputy {
 public:
  Deputy(Context& context, Applier& applier);

 private:
  void answer(std::string_view request, const Requests::Respond& respond);

  Applier& applier_;
  bool is_asking_applier_ = false;
};

/// The root's side. It keeps to one member until that lags or is silent. The standbys come first, since a
/// host may first have to search its data.
class Deputies {
 public:
  using Finished = std::function<void(const std::optional<Proposal>&)>;

  explicit Deputies(Context& context) : context_(context) {}

  /// Asks for what is due at `now`, of a replica that has applied `at_least`.
  void ask(const protocol::Ledger& ledger, protocol::Position at_least, LogTime now, Finished finished);

 private:
  Context& context_;
  std::size_t chosen_ = 0;  // among the coordinators and then the ledger's members
};

}  // namespace gracetree::cluster
