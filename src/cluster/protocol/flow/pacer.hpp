// Keeps the root from committing faster than the slowest responsive member applies.
//
// The log may run ahead of that member by as much as the member applied in the last `apply_lag`, so what is
// on its way takes about that long to drain, whatever the bottleneck is. A member that is much further
// behind, as after a partition, does not stop the writers: they get half of what it applies.
//
// A large record shows no progress until all of it is applied. That is no sign of a slow member, so the first
// such record lies outside the window, and neither the window nor the batches shrink meanwhile.
#pragma once

#include <deque>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/batch.hpp"

namespace gracetree::protocol {

class Pacer {
 public:
  /// A root that `succeeds` another meets a backlog. It starts with small batches, so that the oldest records
  /// do not wait at every relay for the newest, unless commits turn out to be slow.
  Pacer(const Config& config, bool succeeds)
      : config_(config),
        batch_bytes_(succeeds ? small_batch_bytes() : config.batch_bytes),
        is_starting_(succeeds) {}

  /// `applied` is the offset that every responsive member has reached, if there is one.
  void note_applied(std::optional<std::uint64_t> applied, Time now);
  /// The round trip to the farthest member. What is on its way there is in no queue.
  void note_way(Duration way) { way_ = way; }
  void note_batch(const Batch& batch, Duration commit_time);
  /// Until the next call, batches and the window have room to catch up with so many bytes for each commit.
  /// `least_commit_time` is what a batch of any size is known to take just now.
  void make_room_for(std::uint64_t bytes, Duration least_commit_time);
  /// Bytes that may now follow `head` and the `uncommitted` ones after it. A batch may overshoot this by one
  /// run.
  [[nodiscard]] std::uint64_t room(const LogPoint& head, std::uint64_t uncommitted = 0) const;
  /// How far the log may run ahead of the slowest member.
  [[nodiscard]] std::uint64_t window() const;
  /// Whether the last batch's size made its commit slow. The store then has no room for more.
  [[nodiscard]] bool fills_the_store() const { return fills_the_store_; }
  /// The size at which a batch takes no more runs, for now.
  [[nodiscard]] std::uint64_t batch_bytes() const { return batch_bytes_; }

 private:
  struct Commit {
    std::uint64_t bytes = 0;
    Duration took{};
  };
  struct LargeBatch {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  [[nodiscard]] std::uint64_t small_batch_bytes() const { return config_.batch_bytes / 16 + 1; }
  [[nodiscard]] std::uint64_t most_batch_bytes() const {
    return std::min<std::uint64_t>(8 * config_.batch_bytes, kMaxFrameBytes / 4);
  }
  void fit_batch_size(const Batch& batch, Duration commit_time);
  /// The window holds the batch in the tree and the next, so it grows only if it spans more than two commits.
  /// It must also span the way to the farthest member, or it could never grow.
  [[nodiscard]] Duration lag() const {
    return std::max(std::clamp(7 * commit_time_ / 2, config_.apply_lag, 3 * config_.apply_lag),
                    way_ + config_.apply_lag / 2);
  }

  const Config& config_;
  std::uint64_t batch_bytes_;  ///< See fit_batch_size().
  bool is_starting_;           ///< It is still growing from a successor's small start.
  Duration commit_time_{};     ///< Smoothed.
  Duration way_{};
  Duration small_commit_time_{};
  Duration last_small_commit_time_{};
  std::uint64_t last_bytes_ = 0;
  unsigned slow_commits_ = 0;  ///< In a row.
  Commit largest_slow_;        ///< Of those.
  bool fills_the_store_ = false;
  std::optional<std::uint64_t> applied_;
  std::uint64_t progress_ = 0;                         ///< The sum of its advances.
  std::deque<std::pair<Time, std::uint64_t>> recent_;  ///< Samples of that, over lag().
  std::deque<LargeBatch> large_;                       ///< Those that are not yet applied.
  std::uint64_t least_window_ = 0;
  std::uint64_t window_before_large_ = 0;
  std::uint64_t earned_ = 0;   ///< The writers' half, less what they have used.
  double bytes_per_work_ = 1;  ///< Of recent batches.
};

}  // namespace gracetree::protocol
