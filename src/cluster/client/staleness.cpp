#include <ctime>

#include "cluster/agent/apply/resume_state.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {

Staleness::Staleness(Domain domain) : domain_(std::move(domain)) {
  const ResumeState* agent = ResumeState::find(domain_);
  if (agent == nullptr) throw Error("no agent has used this domain, so it follows no cluster");
  current_at_ = &agent->current_at;
}

std::optional<std::chrono::microseconds> Staleness::get() const noexcept {
  // Pairs with the agent's store, which follows the replica's changes.
  const std::chrono::microseconds current_at(current_at_->load(std::memory_order_acquire));
  if (current_at.count() == 0) return std::nullopt;
  timespec now{};
  ::clock_gettime(CLOCK_BOOTTIME, &now);
  const auto age =
      std::chrono::seconds(now.tv_sec) + std::chrono::microseconds(now.tv_nsec / 1000) - current_at;
  return age.count() >= 0 ? std::optional(age) : std::nullopt;  // A copy of a segment may be of another boot.
}

FeatureLevel applied_feature_level(const Domain& domain) {
  const ResumeState* agent = ResumeState::find(domain);
  return agent != nullptr ? agent->feature_level.load() : FeatureLevel::k0_7;
}

}  // namespace gracetree::cluster
