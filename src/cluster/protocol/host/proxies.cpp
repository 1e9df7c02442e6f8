#include "cluster/protocol/host/proxies.hpp"

#include <algorithm>
#include <utility>

namespace gracetree::protocol {
namespace {

/// Each costs a connection, and a whole fleet may be waiting for its coordinators.
constexpr std::size_t kMostProxies = 7;

}  // namespace

// The choice is spread over the list, since neighbours in it are likely to be behind the same cut.
Proxies::Proxies(const Config& config, Address self) : config_(config) {
  std::vector<Address> others = config.hosts;
  std::rotate(others.begin(), std::ranges::find(others, self), others.end());
  std::erase(others, self);
  const std::size_t count = std::min(others.size(), kMostProxies);
  for (std::size_t i = 0; i < count; ++i) hosts_.push_back(others[i * others.size() / count]);
}

void Proxies::stand_down() {
  unanswered_since_.reset();
  suggested_.reset();
}

std::optional<Address> Proxies::poll(PollClock& clock, Duration slack, bool searches) {
  if (!unanswered_since_ || (!searches && !suggested_)) return std::nullopt;
  const Time since = *unanswered_since_;
  if (!clock.due(since + config_.link_timeout + slack)) return std::nullopt;
  const bool is_fresh = clock.now() - since < 5 * config_.unavailable_after;
  // Usually there is no root then. But that standby may be behind the same cut.
  if (is_fresh && !suggested_ && clock.now() - no_root_at_ < config_.link_timeout + slack)
    return std::nullopt;
  return clock.every(asked_at_, (is_fresh ? 2 : 10) * config_.heartbeat + slack) ? next() : std::nullopt;
}

std::optional<Address> Proxies::next() {
  if (suggested_ || hosts_.empty()) return std::exchange(suggested_, std::nullopt);
  return hosts_[turns_++ % hosts_.size()];
}

}  // namespace gracetree::protocol
