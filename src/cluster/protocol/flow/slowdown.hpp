// Carries a steady load across a sudden slowing of the store.
//
// Batches, credit and the root's window each follow what was committed lately. When commits suddenly take
// many times as long, they would need more of those commits to grow than records can wait. So for a while
// they are sized at once for the load that the cluster was carrying with ease.
#pragma once

#include <cmath>

#include "cluster/protocol/log/batch.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class Slowdown {
 public:
  /// `backlog` says that the batch left runs waiting.
  void note_commit(const Batch& batch, Duration took, bool backlog, Time now) {
    const double kept = std::exp(-Seconds(now - std::exchange(noted_at_, now)).count());
    recent_ = {recent_.bytes * kept, recent_.work * kept};
    if (batch.has_large_run()) return;
    for (const Run& run : batch.runs) {
      recent_.bytes += static_cast<double>(run.size());
      recent_.work += static_cast<double>(run.work());
    }
    const auto bytes = static_cast<double>(batch.point.offset - batch.previous.offset);
    if (now > lasts_until_) {
      // The first batch of a flood is slow because it is large, and then the store has not changed.
      const bool is_larger = bytes > std::max(kLeastLargeBatch, 4 * usual_bytes_);
      const bool is_sudden =
          !is_larger && took > kLeastSlowCommit && took > 3 * usual_commit_ && backlog_share_ < 0.25;
      carried_ = is_sudden ? recent_ : Rate{};
      quickest_commit_ = is_sudden ? took : Duration(0);
      if (is_sudden) lasts_until_ = now + kLasts;
    }
    quickest_commit_ = std::min(quickest_commit_, took);
    backlog_share_ += ((backlog ? 1 : 0) - backlog_share_) / 16;
    usual_bytes_ += (bytes - usual_bytes_) / 16;
    usual_commit_ += (took - usual_commit_) / 16;
    commit_ = took > kLeastSlowCommit ? std::min(took, kLongestCommit) : Duration(0);
  }

  /// What that load brings during one commit. Zero unless the store has just slowed.
  [[nodiscard]] std::uint64_t bytes() const {
    return static_cast<std::uint64_t>(carried_.bytes * commit_.count());
  }
  [[nodiscard]] std::uint64_t work() const {
    return static_cast<std::uint64_t>(carried_.work * commit_.count());
  }
  [[nodiscard]] Duration quickest_commit() const { return quickest_commit_; }

 private:
  using Seconds = std::chrono::duration<double>;
  static constexpr Duration kLeastSlowCommit = std::chrono::milliseconds(40);
  static constexpr Duration kLongestCommit = std::chrono::milliseconds(150);
  static constexpr double kLeastLargeBatch = 64 << 10;
  static constexpr Duration kLasts = std::chrono::seconds(2);

  /// Sums that fade over a second.
  struct Rate {
    double bytes = 0;
    double work = 0;
  };

  Rate recent_;
  Rate carried_;
  double backlog_share_ = 0;  ///< Of recent batches.
  Duration usual_commit_{};
  double usual_bytes_ = 0;
  Duration quickest_commit_{};  ///< Since the store slowed.
  Seconds commit_{};
  Time noted_at_ = kLongAgo;
  Time lasts_until_ = kLongAgo;
};

}  // namespace gracetree::protocol
