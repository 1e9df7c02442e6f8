// How long a flush takes on each coordinator's disk just now. That tells a slow store from a dead one, which
// no timeout can: every wait for etcd grows with it. A root whose disk alone is slow also gives way by it. An
// etcd that is starved of cores, or far from a peer, counts as having a disk that would slow it as much.
//
// The disk is measured only while etcd is late, so a healthy cluster pays nothing.
#pragma once

#include <atomic>
#include <deque>
#include <thread>

#include "cluster/io/core_times.hpp"
#include "cluster/io/files.hpp"
#include "cluster/protocol/log/store.hpp"
#include "cluster/store/etcd/alarm.hpp"
#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd {

/// Thread-safe.
class FlushGauge {
 public:
  using Clock = std::chrono::steady_clock;
  using Milliseconds = std::chrono::milliseconds;

  /// One call to etcd can wait for this many flushes: of its log, of its database, and of a compaction.
  static constexpr int kFlushesPerCall = 10;
  /// A disk that takes longer counts as hung.
  static constexpr Milliseconds kLongest{4000};

  /// One measurement.
  struct Flush {
    Clock::time_point ended;
    Milliseconds took;
  };

  /// It flushes a file in `folder`.
  FlushGauge(const fs::path& folder, Coordinator self);
  ~FlushGauge();

  /// Starts a measurement soon, unless one is under way.
  void measure(pid_t etcd) {
    etcd_ = etcd;
    alarm_.ring();
  }
  /// The round trip to the farthest peer.
  void note_distance(Milliseconds round_trip) { round_trip_ = round_trip; }
  /// That round trip, or zero if it is short.
  [[nodiscard]] Milliseconds distance() const;
  /// How many disks a commit needs.
  void note_majority(std::size_t disks) { majority_ = disks; }
  /// What another coordinator says of its disk.
  void note(Coordinator peer, Milliseconds flush);
  void note(Coordinator peer, const Flush& last);

  /// A flush that is under way counts with its age. Empty if that coordinator has said nothing lately.
  [[nodiscard]] std::optional<Milliseconds> of(Coordinator coordinator) const;
  /// Of the slowest of the quickest majority, which a commit needs. Zero unless so many are known.
  [[nodiscard]] Milliseconds of_quorum() const;
  [[nodiscard]] Milliseconds of_slowest() const;
  /// Of this disk alone, without starvation or distance. Empty unless it has been measured for long enough.
  [[nodiscard]] std::optional<protocol::FlushTimes> recent_flushes() const;
  [[nodiscard]] std::optional<Flush> last_flush() const;
  /// If this disk's latest flush is slow, the peers that have made a far quicker one meanwhile, in order.
  [[nodiscard]] std::vector<Coordinator> far_quicker_peers() const;

 private:
  struct Sample {
    Clock::time_point at;
    Milliseconds took;
    Clock::duration flush{};  ///< The disk's part of that.
  };

  void run();
  Milliseconds measure_starvation();
  [[nodiscard]] Milliseconds own(Clock::time_point now) const;
  [[nodiscard]] std::vector<Milliseconds> sorted() const;

  fs::path file_;
  Coordinator self_;
  Alarm alarm_;
  std::atomic<pid_t> etcd_ = 0;
  std::atomic<Milliseconds> round_trip_{};
  std::atomic<std::size_t> majority_ = 2;
  std::atomic<Milliseconds> starvation_{};  // Only thread_ writes it.
  CoreTimes core_times_;                    // It belongs to thread_.

  mutable std::mutex mutex_;  // Guards the next four.
  std::optional<Clock::time_point> flushing_since_;
  std::deque<Sample> recent_;
  std::map<Coordinator, Sample> peers_;
  std::map<Coordinator, Flush> peers_flushes_;

  std::thread thread_;
};

}  // namespace gracetree::cluster::etcd
