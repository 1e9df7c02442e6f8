// What the baselines share: a batch of updates as bytes, and a host's handling of one.
#pragma once

#include <atomic>
#include <cstdint>
#include <cstring>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "harness/fleet/fabric.hpp"

namespace gracetree::bench {

template <typename Number>
void append_number(std::string& out, Number number) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

template <typename Number>
Number take_number(std::string_view& in) {
  Number number{};
  if (in.size() < sizeof number) throw std::length_error("a frame ends early");
  std::memcpy(&number, in.data(), sizeof number);
  in.remove_prefix(sizeof number);
  return number;
}

inline void append_update(std::string& batch, std::string_view update) {
  append_number(batch, static_cast<std::uint16_t>(update.size()));
  batch += update;
}

// Applies batches, waits for local grace periods and frees, all on the caller's thread.
class Follower {
 public:
  explicit Follower(const fleet::NodeSetting& setting) : setting_(setting) {}

  void join();
  // The batch's updates take successive positions. Returns the last one.
  std::uint64_t apply(std::uint64_t first_position, std::string_view batch);
  void wait_for_readers() const;
  void release(std::uint64_t through);
  // Thread-safe, as is count().
  [[nodiscard]] cluster::NodeStatus status() const;
  void count(std::uint64_t messages, std::uint64_t bytes);

 private:
  const fleet::NodeSetting& setting_;
  std::vector<cluster::Record> records_;
  std::atomic<bool> joined_ = false;
  std::atomic<std::uint64_t> freed_ = 0;
  std::atomic<std::uint64_t> batches_ = 0;
  std::atomic<std::uint64_t> messages_ = 0;
  std::atomic<std::uint64_t> bytes_ = 0;
};

// The cluster file's batch period, or the one that suited the bare wave best if it gives none.
std::chrono::microseconds batch_period(const cluster::Config& config);

// The baselines have no way to survive a fault, and no synchronize.
void require_plain_load(const workload::Workload& workload, std::string_view name);

}  // namespace gracetree::bench
