#include "cluster/protocol/flow/pacer.hpp"

#include <utility>

namespace gracetree::protocol {

void Pacer::note_applied(std::optional<std::uint64_t> applied, Time now) {
  if (applied && applied_ && *applied > *applied_) {
    progress_ += *applied - *applied_;
    earned_ = std::min(earned_ + (*applied - *applied_) / 2, config_.batch_bytes);
  }
  applied_ = applied;
  if (recent_.empty() || now - recent_.back().first >= config_.apply_lag / 32)
    recent_.emplace_back(now, progress_);
  while (recent_.size() > 1 && now - recent_.front().first > lag()) recent_.pop_front();
  while (!large_.empty() && large_.front().end <= applied.value_or(UINT64_MAX)) large_.pop_front();
}

// A relay passes a batch on only once it has all of it, so large ones slow the tree. They are needed only by
// a store that is slow whatever it writes. If their size is what makes it slow, they shrink.
void Pacer::fit_batch_size(const Batch& batch, Duration commit_time) {
  const std::uint64_t bytes = batch.point.offset - batch.previous.offset;
  const std::uint64_t small = small_batch_bytes();
  // A small batch may have waited for the root's other work, above all behind a large one.
  const bool follows_large = std::exchange(last_bytes_, bytes) > 2 * small;
  if (bytes <= 2 * small && (!follows_large || commit_time < small_commit_time_)) {
    small_commit_time_ = std::min(commit_time, small_commit_time_ + (commit_time - small_commit_time_) / 4);
    last_small_commit_time_ = commit_time;
  }
  // Under load no batch is small. If one of half the size took as long, the store is slow whatever it writes.
  if (slow_commits_ > 0 && bytes < largest_slow_.bytes * 3 / 5 && commit_time > largest_slow_.took * 9 / 10)
    small_commit_time_ = std::min(commit_time, largest_slow_.took);
  small_commit_time_ = std::min(small_commit_time_, bytes > 2 * small ? commit_time : Duration::max());
  const bool slow = bytes > 2 * small && commit_time > config_.queue_time + 2 * small_commit_time_;
  // A disk that suddenly slows gets only one small batch, which the smoothed time barely shows.
  fills_the_store_ =
      bytes > 2 * small &&
      commit_time > config_.queue_time / 2 + 2 * std::max(small_commit_time_, last_small_commit_time_);
  if (slow && (slow_commits_ == 0 || bytes > largest_slow_.bytes)) largest_slow_ = {bytes, commit_time};
  slow_commits_ = slow ? slow_commits_ + 1 : 0;
  const bool tree_has_room = !applied_ || batch.previous.offset < *applied_ + window() / 2;
  is_starting_ = is_starting_ && batch_bytes_ < config_.batch_bytes;
  if (is_starting_ && commit_time > config_.queue_time / 3) {
    batch_bytes_ = config_.batch_bytes;
  } else if (slow_commits_ >= 2) {
    batch_bytes_ = std::max(small, batch_bytes_ / 4 * 3);
  } else if (!tree_has_room && large_.empty() && !batch.runs.empty() && batch_bytes_ > config_.batch_bytes) {
    batch_bytes_ = std::max(config_.batch_bytes, batch_bytes_ / 4 * 3);
  } else if (!slow && (batch_bytes_ < config_.batch_bytes ||
                       (tree_has_room && !fills_the_store_ && bytes >= batch_bytes_))) {
    batch_bytes_ = std::min(most_batch_bytes(), batch_bytes_ + batch_bytes_ / 4 + 1);
  }
}

void Pacer::note_batch(const Batch& batch, Duration commit_time) {
  const std::uint64_t bytes = batch.point.offset - batch.previous.offset;
  commit_time_ += (commit_time - commit_time_) / 8;
  if (batch.has_large_run()) {
    if (large_.empty()) window_before_large_ = std::min(window(), 2 * config_.window_bytes);
    large_.push_back({batch.previous.offset, batch.point.offset});
  } else {
    fit_batch_size(batch, commit_time);
  }
  earned_ -= std::min(earned_, bytes);
  std::uint64_t work = 0;
  for (const Run& run : batch.runs) work += run.work();
  if (work < bytes) return;
  const double latest = static_cast<double>(bytes) / static_cast<double>(work);
  // Records that are far more work than the last must not get the window of those, even for a few batches.
  bytes_per_work_ = std::min(bytes_per_work_ + (latest - bytes_per_work_) / 8, 2 * latest);
}

void Pacer::make_room_for(std::uint64_t bytes, Duration least_commit_time) {
  small_commit_time_ = std::max(small_commit_time_, least_commit_time);
  batch_bytes_ = std::max(batch_bytes_, std::min(2 * bytes, most_batch_bytes()));
  least_window_ = 4 * bytes;
}

std::uint64_t Pacer::window() const {
  const auto least = static_cast<std::uint64_t>(static_cast<double>(config_.burst_work) * bytes_per_work_);
  const std::uint64_t drained = recent_.empty() ? 0 : progress_ - recent_.front().second;
  return std::max({least, least_window_, std::min(drained, config_.cache_bytes / 4),
                   large_.empty() ? 0 : window_before_large_});
}

std::uint64_t Pacer::room(const LogPoint& head, std::uint64_t uncommitted) const {
  if (!applied_) return batch_bytes_;
  const std::uint64_t end =
      *applied_ + window() + (large_.empty() ? 0 : large_.front().end - large_.front().begin);
  const std::uint64_t allowed = end > head.offset ? end - head.offset : earned_;
  return std::min(batch_bytes_, allowed - std::min(allowed, uncommitted));
}

}  // namespace gracetree::protocol
