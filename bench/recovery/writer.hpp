#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "gracetree/cluster_client.hpp"

namespace gracetree::bench {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

/// Submits records at a steady rate, and follows one a millisecond until it is in force.
class Writer {
 public:
  struct Sample {
    Clock::time_point submitted, accepted, in_force;
  };

  Writer(const cluster::Config& config, cluster::MemberIndex member, unsigned rate, unsigned record_bytes);
  ~Writer();

  /// Those that came into force since the last call, in that order.
  std::vector<Sample> take_samples();
  [[nodiscard]] std::uint64_t accepted_bytes() const { return accepted_bytes_; }

 private:
  void submit(std::string_view update, bool follow);

  std::mutex mutex_;
  std::vector<Sample> samples_;  // Guarded by mutex_.
  std::atomic<std::uint64_t> accepted_bytes_{0};
  std::atomic<bool> stop_{false};
  cluster::Client client_;
  std::thread thread_;
};

}  // namespace gracetree::bench
