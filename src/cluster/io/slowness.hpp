// How much later than usual a member's messages may come though it lives. Every wait for that member grows by
// as much. Only causes that are measured count, so between healthy machines nothing is added:
//
// - Starvation. Each agent asks the kernel how long its event loop waits for a core, and tells its peers. A
//   process that is paused does not wait for one, so a pause earns nothing.
// - Distance, which is the quickest round trip that TCP has seen.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "cluster/io/core_times.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

inline constexpr std::chrono::milliseconds kLongestRoundTrip{2000};

/// The quickest that this socket has seen, up to that limit. Zero for a Unix socket.
std::chrono::milliseconds round_trip_of(int socket);
/// Whether bytes wait in a TCP socket only because its link is busy with earlier ones.
bool has_moving_backlog(int socket);

/// Turns one thread's waits for a core into the time that its messages may be late.
class StarvationGauge {
 public:
  using Milliseconds = std::chrono::milliseconds;
  static constexpr Milliseconds kLongest{6000};

  /// `times` are the thread's totals, `passed` after the last call.
  Milliseconds measure(const CoreTimes& times, Milliseconds passed);

 private:
  std::optional<CoreTimes> last_;
  Milliseconds starved_for_{};
  Milliseconds allowance_{};
};

/// Thread-safe, but for poll().
class Slowness {
 public:
  using Milliseconds = std::chrono::milliseconds;

  /// Measures the calling thread, which runs the event loop, now and then. Returns whether to tell the peers.
  bool poll();
  void note_starvation(MemberId peer, Milliseconds allowance);
  void note_round_trip(MemberId peer, Milliseconds round_trip);

  [[nodiscard]] Milliseconds allowance(MemberId peer) const;
  /// The same, for a connection that has yet to be made.
  [[nodiscard]] Milliseconds handshake_allowance(MemberId peer) const;
  /// Zero for a peer in the same site.
  [[nodiscard]] Milliseconds round_trip(MemberId peer) const { return current(peer).round_trip; }
  [[nodiscard]] Milliseconds own_starvation() const { return own_; }

 private:
  using Clock = std::chrono::steady_clock;

  struct Peer {
    Milliseconds round_trip{};
    Milliseconds starvation{};
    Clock::time_point told_at{};
  };
  struct Runner {
    StarvationGauge gauge;
    Clock::time_point measured_at = Clock::now();
  };

  /// With the starvation of whichever end has more.
  [[nodiscard]] Peer current(MemberId peer) const;

  std::map<std::thread::id, Runner> runners_;  // These two belong to the event loop.
  Clock::time_point polled_at_{};
  std::atomic<Milliseconds> own_{};
  std::atomic<bool> has_peers_ = false;
  mutable std::mutex mutex_;        // Guards the next.
  std::map<MemberId, Peer> peers_;  // Only those that have been slow.
};

}  // namespace gracetree::cluster
