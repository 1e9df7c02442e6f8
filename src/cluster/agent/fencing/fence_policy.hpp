// Decides which hosts the fencing program may be asked to power off. It has no clock and does no I/O.
//
// - Silence counts only while this coordinator watches it without a break, as a root that the store has just
//   confirmed. So a root that was frozen, deposed or cut off starts again from nothing.
// - While most of the fleet is silent, the fault is more likely the root's, or the network's, and no silence
//   counts. Hosts that any root has had powered off count as silent until they are back.
// - While the log is lost nobody is chosen, since any host's memory may be the last copy.
// - A name that two machines are known to share is never chosen, since the program could confirm the
//   wrong one. The earlier incarnation of a host that seems to have rebooted is chosen. That host counts as
//   silent even while it answers, since the program may power it off.
// - An incarnation whose name another machine has since taken is listed apart, for the program that is told
//   which machine is meant. A clone is not, since nothing tells it from its original.
#pragma once

#include <map>
#include <set>

#include "cluster/protocol/coordinator/coordinator.hpp"

namespace gracetree::cluster {

class FencePolicy {
 public:
  /// `hosts` are those that the operator lists. One that was powered off no longer counts once it is not
  /// among them.
  FencePolicy(protocol::Duration fence_after, std::set<std::string> hosts)
      : fence_after_(fence_after), hosts_(std::move(hosts)) {}
  void set_hosts(std::set<std::string> hosts) { hosts_ = std::move(hosts); }

  void set_fence_after(protocol::Duration time) { fence_after_ = time; }

  /// To be called a few times a second. Returns the members that are due, which point into `status`.
  std::vector<const protocol::Identity*> observe(const protocol::ClusterStatus& status, protocol::Time now);
  /// Whether the last call found most of the fleet silent.
  [[nodiscard]] bool most_are_silent() const { return most_are_silent_; }
  /// The incarnations that the last call found silent for long enough, and replaced by another machine.
  [[nodiscard]] const std::set<protocol::Incarnation>& replaced() const { return replaced_; }
  /// The names that the last call passed over only because they may be several machines'.
  [[nodiscard]] const std::set<std::string>& shared_names() const { return shared_names_; }

 private:
  protocol::Duration fence_after_;
  std::set<std::string> hosts_;
  protocol::Time observed_at_;
  protocol::Epoch epoch_;
  std::map<protocol::Incarnation, protocol::Time> watched_since_;
  std::set<std::string> shared_names_;
  std::set<protocol::Incarnation> replaced_;
  bool most_are_silent_ = false;
};

}  // namespace gracetree::cluster
