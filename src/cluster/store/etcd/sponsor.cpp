#include "cluster/store/etcd/sponsor.hpp"

#include <utility>

namespace gracetree::cluster::etcd {
namespace {

/// Most learners are promoted within this time, and an answer from a busy one could be slower.
constexpr std::chrono::milliseconds kAskPeriod{250};

}  // namespace

void Sponsor::tend(MemberId learner, const std::function<bool()>& still_joining) {
  if (std::exchange(learner_, learner) != learner) {
    maybe_promoted_ = maybe_removed_ = false;
    vouched_at_ = Clock::now();
  }
  if (!maybe_removed_) {
    const bool in_doubt = std::exchange(maybe_promoted_, true);
    try {
      return local_.promote(learner);
    } catch (const Refused&) {
      maybe_promoted_ = in_doubt;  // It has yet to catch up.
    }
    if (maybe_promoted_ || Clock::now() - vouched_at_ < kAskPeriod) return;
    maybe_removed_ = !still_joining();
    vouched_at_ = Clock::now();
  }
  if (maybe_removed_) local_.remove(learner);
}

}  // namespace gracetree::cluster::etcd
