// A host's part of the agent's status.
#include "cluster/agent/host_role.hpp"
#include "cluster/agent/status_details.hpp"

namespace gracetree::cluster {

using State = Membership::State;

bool HostRole::awaits_checkpoint() const {
  if (!host_) return true;
  const auto host = host_->status();
  // A host that refuses the log will get nothing from it, and says why.
  return host.awaits_checkpoint || (host.problem.empty() && !replica_.checkpointer()->has_caught_up());
}

std::vector<std::string> HostRole::hosts_behind() const {
  const protocol::Ledger* ledger = host_ ? host_->ledger() : nullptr;
  if (ledger == nullptr) throw Error(context_.member().name + " has yet to hear which hosts are behind");
  std::vector<std::string> names;
  for (const auto& [incarnation, standing] : ledger->standings()) {
    if (standing.behind) names.push_back(ledger->find(incarnation)->identity.name);
  }
  std::ranges::sort(names);
  return names;
}

std::map<MemberId, std::string> HostRole::host_names() const {
  const protocol::Ledger* ledger = host_ ? host_->ledger() : nullptr;
  if (ledger == nullptr) throw Error(context_.member().name + " has yet to hear which hosts there are");
  std::map<MemberId, std::string> names;
  for (const protocol::Unlist& removed : ledger->roster().removed()) names[removed.id] = removed.name;
  for (const auto& [id, host] : ledger->roster().hosts()) names[id] = host.name;
  return names;
}

void HostRole::describe(NodeStatus& status) const {
  if (const Checkpointer* checkpointer = replica_.checkpointer())
    status.disk_lacks = checkpointer->inventory().lack();
  status.progress = progress();
  status.batches = marks_.batches;
  gateway_.submissions().describe(status);
  status.times.apply = applying_.longest(now());
  status.times.grace = passing_.longest(now());
  status.segment_removed = segment_.removed();
  status.checkpoint_written = checkpoint_written_;
  status.incarnation = Incarnation{membership_.incarnation().value};
  switch (membership_.state()) {
    case State::leaving:
      status.state = "leaving";
      break;
    case State::left:
      status.state = "left";
      break;
    case State::fenced:
      status.state = "fenced";
      break;
    default:
      status.state = draining_ ? "leaving" : member() != nullptr ? "joined" : "catching-up";
  }
  status.detail = given_up_ ? given_up_->problem() : in_the_way_;
  if (!unsaved_leave_.empty()) {
    status.detail = unsaved_leave_;
    return;
  }
  if (!host_) return;
  const auto host = host_->status();
  status.detail = host.problem.empty() && !host.rooted ? kNoRootDetail : host.problem;
  if (status.detail.empty()) status.detail = replica_.problem();
  if (status.detail.empty() && status.state == "leaving") status.detail = handlers_.unfinished();
  if (const Checkpointer* checkpointer = replica_.checkpointer()) {
    if (!host.problem.empty()) status.disk_lacks = host.problem;
    if (status.detail.empty() && !checkpointer->inventory().given_up().empty())
      status.detail = "no coordinator has the state from before the last load, so it cannot be rolled back";
  }
  if (status.detail.empty()) status.detail = unreleased();
}

}  // namespace gracetree::cluster
