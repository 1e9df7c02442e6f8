// Keeps a member in step with the log's roster: whom it can dial, whom it refuses, and its table's room.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/agent/context.hpp"

namespace gracetree::cluster {

class RosterFollower {
 public:
  RosterFollower(Context& context, ResumeState& resume);

  /// Cheap unless the ledger's hosts have changed. A null ledger changes nothing.
  void follow(const protocol::Ledger* ledger);
  /// On a coordinator, a few times a second: logs its heap unless the ledger has it.
  void tell_heap(const protocol::Ledger* ledger);

 private:
  void follow_hosts(const protocol::Ledger& ledger);

  Context& context_;
  ResumeState& resume_;
  protocol::Position followed_;
  std::uint64_t listed_ = 0;  // The version of the ledger's list of coordinators.
};

}  // namespace gracetree::cluster
