#include "cluster/io/send_window.hpp"

#include <gtest/gtest.h>

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;
using Time = SendWindow::Time;
using Duration = Time::duration;

/// A stream that always has more to send, on a link with an endless queue.
class Path {
 public:
  struct Seen {
    double share_of_rate = 0;
    Duration longest_queue{};
  };

  explicit Path(Duration round_trip) : round_trip_(round_trip) {}

  Seen run(std::int64_t bytes_per_second, Duration span) {
    Seen seen;
    for (const Time end = now_ + span; now_ < end; now_ += 100us) {
      for (; !flying_.empty() && flying_.front().first <= now_; flying_.pop_front())
        unacknowledged_ -= flying_.front().second;
      window_.observe(unacknowledged_, round_trip_, now_);
      while (const std::size_t piece = std::min<std::size_t>(window_.next_piece(), 64 << 10)) {
        idle_at_ =
            std::max(idle_at_, now_) + Duration(1s) * static_cast<std::int64_t>(piece) / bytes_per_second;
        flying_.emplace_back(idle_at_ + round_trip_, piece);
        unacknowledged_ += piece;
        window_.note_sent(piece, now_);
      }
      seen.longest_queue = std::max(seen.longest_queue, idle_at_ - now_);
      if (idle_at_ > now_) seen.share_of_rate += std::chrono::duration<double>(100us) / span;
    }
    return seen;
  }

  void rest(Duration span) { now_ += span; }

 private:
  const Duration round_trip_;
  SendWindow window_;
  Time now_, idle_at_;
  std::deque<std::pair<Time, std::size_t>> flying_;
  std::uint64_t unacknowledged_ = 0;
};

TEST(SendWindow, FillsSlowFastNearAndFarLinksButNotTheirQueues) {
  for (const std::int64_t rate : {50'000, 250'000, 10'000'000, 500'000'000}) {
    for (const Duration round_trip : {1ms, 30ms, 200ms}) {
      SCOPED_TRACE(testing::Message() << rate << " bytes a second, " << round_trip / 1ms << " ms");
      Path path(round_trip);
      EXPECT_LT(path.run(rate, 20 * round_trip + 1s).longest_queue / 1ms, 400);
      const Path::Seen seen = path.run(rate, 5s);
      EXPECT_GT(seen.share_of_rate, 0.99);
      EXPECT_LT(seen.longest_queue / 1ms, 300);
    }
  }
}

TEST(SendWindow, FollowsALinkThatChangesAndLosesNothingInARest) {
  Path path(30ms);
  path.run(2'000'000, 2s);
  path.run(250'000, 3s);
  EXPECT_LT(path.run(250'000, 2s).longest_queue / 1ms, 200);
  path.run(100'000'000, 1s);
  path.rest(10s);
  EXPECT_GT(path.run(100'000'000, 200ms).share_of_rate, 0.99);
}

}  // namespace
}  // namespace gracetree::cluster
