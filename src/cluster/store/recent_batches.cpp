#include "cluster/store/recent_batches.hpp"

#include <algorithm>

namespace gracetree::cluster {
namespace {

/// An archive that is further behind reads etcd.
constexpr std::uint64_t kMostBytes = 32 << 20;

}  // namespace

void RecentBatches::add(std::shared_ptr<const protocol::Batch> batch) {
  const std::lock_guard lock(mutex_);
  const protocol::LogPoint end = batch->point;
  if (end_ != batch->previous) batches_.clear();
  end_ = end;
  batches_.push_back(std::move(batch));
  while (end.offset - batches_.front()->previous.offset > kMostBytes) batches_.pop_front();
}

bool RecentBatches::are_coming(std::uint64_t after, const protocol::LogPoint& head) const {
  const std::lock_guard lock(mutex_);
  return end_ && after <= end_->batches && end_->batches < head.batches &&
         (batches_.empty() ? *end_ : batches_.front()->previous).batches <= after;
}

Batches RecentBatches::between(std::uint64_t after, const protocol::LogPoint& head) {
  const std::lock_guard lock(mutex_);
  while (!batches_.empty() && batches_.front()->point.batches <= after) batches_.pop_front();
  const auto last = std::ranges::find(batches_, head, &protocol::Batch::point);
  if (last == batches_.end() || batches_.front()->previous.batches != after) return {};
  return {batches_.begin(), last + 1};
}

}  // namespace gracetree::cluster
