#include "cluster/agent/fencing/fence_policy.hpp"

#include <utility>

namespace gracetree::cluster {
namespace {

/// A longer gap between two calls, or since the store's word, breaks the watch.
constexpr std::chrono::seconds kLongestBreak{1};

}  // namespace

std::vector<const protocol::Identity*> FencePolicy::observe(const protocol::ClusterStatus& status,
                                                            protocol::Time now) {
  std::map<std::string_view, int> incarnations;
  std::set<std::string_view> answering;
  for (const auto& member : status.members) {
    ++incarnations[member.identity.name];
    if (!member.silent_for) answering.insert(member.identity.name);
  }
  std::size_t fleet = incarnations.size();
  for (const auto& host : status.powered_off)
    fleet += hosts_.contains(host) && !incarnations.contains(host) ? 1 : 0;
  most_are_silent_ = status.is_root && 2 * answering.size() < fleet;

  const bool unbroken = now - observed_at_ <= kLongestBreak && status.epoch == epoch_;
  observed_at_ = now;
  epoch_ = status.epoch;
  auto watched_before = std::exchange(watched_since_, {});
  if (!status.is_root || status.confirmed_ago > kLongestBreak || most_are_silent_) return {};
  if (!status.lost_copies.empty()) return {};
  if (!unbroken) watched_before.clear();

  std::vector<const protocol::Identity*> due;
  for (const auto& member : status.members) {
    if (!member.silent_for) continue;
    const auto& host = member.identity;
    const auto since = watched_before.try_emplace(host.incarnation, now).first->second;
    watched_since_[host.incarnation] = since;
    // The store must have confirmed this root after the silence had lasted long enough.
    if (now - status.confirmed_ago - since >= fence_after_ && incarnations[host.name] == 1)
      due.push_back(&host);
  }
  return due;
}

}  // namespace gracetree::cluster
