#include "cluster/agent/fencing/fence_policy.hpp"

#include <utility>

#include "cluster/agent/fencing/evidence.hpp"

namespace gracetree::cluster {
namespace {

/// A longer gap between two calls, or since the store's word, breaks the watch.
constexpr std::chrono::seconds kLongestBreak{1};

using Namesakes = std::vector<const protocol::MemberStatus*>;

bool answers(const protocol::MemberStatus* member) { return !member->silent_for; }

bool seem_one_machine(const protocol::MemberStatus& member, const Namesakes& namesakes) {
  const auto has_returned = [&](const auto* other) {
    return answers(other) && member.joined_at < other->joined_at;
  };
  if (std::ranges::any_of(namesakes, answers) && std::ranges::none_of(namesakes, has_returned)) return false;
  const auto evidence = Evidence::parse(member.identity.evidence);
  return std::ranges::all_of(namesakes, [&](const auto* other) {
    return other == &member ||
           (!member.cloned && !other->cloned && other->identity.location == member.identity.location &&
            Evidence::parse(other->identity.evidence).looks_like_reboot_of(evidence));
  });
}

bool is_replaced(const protocol::MemberStatus& member, const Namesakes& namesakes) {
  const auto evidence = Evidence::parse(member.identity.evidence);
  const auto is_later = [&](const auto* other) { return member.joined_at < other->joined_at; };
  const auto looks_alike = [&](const auto* other) {
    return Evidence::parse(other->identity.evidence).looks_like_reboot_of(evidence);
  };
  return !member.cloned && std::ranges::any_of(namesakes, is_later) &&
         std::ranges::none_of(namesakes, looks_alike);
}

}  // namespace

std::vector<const protocol::Identity*> FencePolicy::observe(const protocol::ClusterStatus& status,
                                                            protocol::Time now) {
  std::map<std::string_view, Namesakes> incarnations;
  for (const auto& member : status.members) incarnations[member.identity.name].push_back(&member);
  const auto may_be_chosen = [&](const protocol::MemberStatus* member) {
    return member->silent_for && seem_one_machine(*member, incarnations.at(member->identity.name));
  };
  std::size_t answering = 0;
  for (const auto& [name, namesakes] : incarnations)
    answering +=
        std::ranges::any_of(namesakes, answers) && std::ranges::none_of(namesakes, may_be_chosen) ? 1 : 0;
  std::size_t fleet = incarnations.size();
  for (const auto& host : status.powered_off)
    fleet += hosts_.contains(host) && !incarnations.contains(host) ? 1 : 0;
  most_are_silent_ = status.is_root && 2 * answering < fleet;

  const bool unbroken = now - observed_at_ <= kLongestBreak && status.epoch == epoch_;
  observed_at_ = now;
  epoch_ = status.epoch;
  shared_names_.clear();
  replaced_.clear();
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
    if (now - status.confirmed_ago - since < fence_after_) continue;
    if (may_be_chosen(&member)) {
      due.push_back(&host);
    } else {
      shared_names_.insert(host.name);
      if (is_replaced(member, incarnations.at(host.name))) replaced_.insert(host.incarnation);
    }
  }
  return due;
}

}  // namespace gracetree::cluster
