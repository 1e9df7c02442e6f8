// What a lone voter does about a learner: promotes it, or removes it to make room for the third member.
//
// etcd cannot remove a member only if it is still a learner. Removing one that has just been promoted would
// leave a single voter that believes it has two. So one thread decides both, and never tries one while the
// other may yet take effect.
#pragma once

#include <chrono>
#include <functional>
#include <optional>

#include "cluster/store/etcd/client.hpp"

namespace gracetree::cluster::etcd {

class Sponsor {
 public:
  explicit Sponsor(Client& local) : local_(local) {}

  /// To be called again and again, while `learner` is one and nobody else votes. Throws Unavailable.
  void tend(MemberId learner, const std::function<bool()>& still_joining);

 private:
  using Clock = std::chrono::steady_clock;

  Client& local_;
  std::optional<MemberId> learner_;
  bool maybe_promoted_ = false;
  bool maybe_removed_ = false;
  Clock::time_point vouched_at_;
};

}  // namespace gracetree::cluster::etcd
