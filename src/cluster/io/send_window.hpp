// Limits a bulk stream's unacknowledged bytes to what its link carries in a round trip and a moment more.
//
// TCP alone fills a slow link's queue, where heartbeats then wait or are lost. The window doubles with each
// round trip, as TCP's own does, until bytes queue. From then on it settles at the link's rate.
// See journal/paced-files.md.
#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <deque>
#include <utility>

namespace gracetree::cluster {

class SendWindow {
 public:
  using Time = std::chrono::steady_clock::time_point;

  void note_sent(std::size_t bytes, Time now) { pieces_.push_back({sent_ += bytes, now}); }

  /// Takes the kernel's view of the connection.
  void observe(std::uint64_t unacknowledged, Time::duration round_trip, Time now) {
    quickest_ = std::min(quickest_, round_trip);
    const std::uint64_t acknowledged = sent_ - std::min(unacknowledged, sent_ - acknowledged_);
    while (!pieces_.empty() && pieces_.front().end <= acknowledged) pieces_.pop_front();
    const std::chrono::duration<double> passed = now - std::exchange(observed_at_, now);
    if (!pieces_.empty() && now - pieces_.front().sent_at > quickest_ + kNoticedQueue)
      bytes_ *= std::exp(-passed / (quickest_ + kLongestQueue));
    // A shaper lets the first few kilobytes through at once, however slow its link. Where round trips are
    // cheap, the window does not believe them.
    const double gain = bytes_ < kTrustedBytes && quickest_ < kCheapRoundTrip ? kWaryGain : 1;
    bytes_ = std::clamp(bytes_ + gain * static_cast<double>(acknowledged - acknowledged_), kLeastBytes,
                        kMostBytes);
    acknowledged_ = acknowledged;
  }

  /// How many bytes to send now, or 0 to wait. A window holds several pieces, since TCP delays the
  /// acknowledgement of a single one.
  [[nodiscard]] std::size_t next_piece() const {
    const auto piece = static_cast<std::size_t>(bytes_) / kPieces;
    return sent_ - acknowledged_ <= (kPieces - 1) * piece ? piece : 0;
  }

  [[nodiscard]] std::size_t bytes() const { return static_cast<std::size_t>(bytes_); }

 private:
  static constexpr std::size_t kPieces = 4;
  static constexpr double kLeastBytes = 1 << 10;
  static constexpr double kTrustedBytes = 2 << 10;
  static constexpr double kWaryGain = 0.125;
  static constexpr std::chrono::milliseconds kCheapRoundTrip{5};
  static constexpr double kMostBytes = 256 << 20;
  /// More than the 40 ms by which an acknowledgement may be delayed.
  static constexpr std::chrono::milliseconds kNoticedQueue{50};
  static constexpr std::chrono::milliseconds kLongestQueue{120};

  struct Piece {
    std::uint64_t end = 0;
    Time sent_at;
  };

  double bytes_ = kLeastBytes;
  std::uint64_t sent_ = 0;
  std::uint64_t acknowledged_ = 0;
  std::deque<Piece> pieces_;  // Not yet acknowledged.
  Time::duration quickest_ = std::chrono::hours(1);
  Time observed_at_;
};

}  // namespace gracetree::cluster
