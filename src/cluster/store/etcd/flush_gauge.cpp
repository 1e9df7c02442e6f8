#include "cluster/store/etcd/flush_gauge.hpp"

#include <fcntl.h>

#include <algorithm>

#include "cluster/io/thread.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kPause = 100ms;
constexpr auto kOwnMemory = 10s;
constexpr auto kPeerMemory = 2s;
constexpr std::size_t kSamples = 8;
/// The fixed timeouts have room for flushes as quick as this.
constexpr auto kHealthy = 30ms;
constexpr auto kNear = 100ms;
/// etcd's work on a commit counts as a flush of this length, for each time that it waits as long for a core,
constexpr auto kWork = 10ms;
/// beyond the first few, for which the fixed timeouts have room.
constexpr int kUsualWaits = 8;
constexpr auto kShortestSpan = 200ms;
/// recent_flushes() covers this long, with no longer gap between two measurements than the second.
constexpr auto kLongEnough = 700ms;
constexpr auto kLongestGap = 300ms;
/// Of the measurements that one late call starts, a peer's may be over this long before this one's has begun.
constexpr auto kHeadStart = 20ms;

}  // namespace

FlushGauge::FlushGauge(const fs::path& folder, Coordinator self)
    : file_(folder / "etcd.gauge"), self_(self), thread_(start_thread("gt-flush-gauge", [this] { run(); })) {}

FlushGauge::~FlushGauge() {
  alarm_.stop();
  thread_.join();
}

void FlushGauge::run() {
  while (alarm_.await()) {
    const auto starvation = measure_starvation();
    const auto began = Clock::now();
    std::unique_lock lock(mutex_);
    flushing_since_ = began;
    lock.unlock();
    try {
      const File file(file_, O_WRONLY | O_CREAT);
      file.write_at(0, "\n");
      file.sync_data();
    } catch (const std::runtime_error&) {
      // A disk that fails is not slow, and etcd meets the failure itself.
    }
    const auto now = Clock::now();
    lock.lock();
    flushing_since_.reset();
    if (recent_.size() == kSamples) recent_.pop_front();
    recent_.push_back(
        {now, std::max(starvation, std::chrono::floor<Milliseconds>(now - began)), now - began});
    lock.unlock();
    alarm_.sleep(kPause);
  }
}

FlushGauge::Milliseconds FlushGauge::measure_starvation() {
  const CoreTimes times = core_times_of(etcd_);
  const auto ran = times.ran - core_times_.ran;
  const auto waited = times.waited - core_times_.waited;
  const bool is_another_process = ran < 0ns || waited < 0ns;
  if (!is_another_process && ran + waited < kShortestSpan) return ran > 0ns ? starvation_.load() : 0ms;
  core_times_ = times;
  starvation_ = is_another_process ? 0ms : std::max(0ms, kWork * (waited / (ran + 1ms) - kUsualWaits));
  return starvation_;
}

void FlushGauge::note(Coordinator peer, const Flush& last) {
  const std::lock_guard lock(mutex_);
  if (peer != self_) peers_flushes_[peer] = last;
}

void FlushGauge::note(Coordinator peer, Milliseconds flush) {
  const std::lock_guard lock(mutex_);
  if (peer != self_) peers_[peer] = {Clock::now(), std::clamp(flush, 0ms, kLongest)};
}

FlushGauge::Milliseconds FlushGauge::distance() const {
  const Milliseconds round_trip = round_trip_;
  return round_trip > kNear ? round_trip : 0ms;
}

// A single long sample may be a pause of this process, so it counts only until the next.
FlushGauge::Milliseconds FlushGauge::own(Clock::time_point now) const {
  Milliseconds latest{};
  Milliseconds longest{};
  Milliseconds second{};
  for (const auto& [at, took, flush] : recent_) {
    if (now - at > kOwnMemory) continue;
    latest = took;
    second = std::max(second, std::min(longest, took));
    longest = std::max(longest, took);
  }
  const auto time = std::max(
      {latest, second, distance(), std::chrono::floor<Milliseconds>(now - flushing_since_.value_or(now))});
  return time < kHealthy ? 0ms : std::min(time, kLongest);
}

std::optional<FlushGauge::Milliseconds> FlushGauge::of(Coordinator coordinator) const {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  if (coordinator == self_) return own(now);
  if (!peers_.contains(coordinator)) return std::nullopt;
  const Sample& said = peers_.at(coordinator);
  return now - said.at < kPeerMemory + 2 * said.took ? std::optional(said.took) : std::nullopt;
}

std::vector<FlushGauge::Milliseconds> FlushGauge::sorted() const {
  std::vector<Milliseconds> known;
  std::vector all{self_};
  std::unique_lock lock(mutex_);
  for (const auto& [peer, said] : peers_) all.push_back(peer);
  lock.unlock();
  for (const Coordinator each : all) {
    if (const auto flush = of(each)) known.push_back(*flush);
  }
  std::ranges::sort(known);
  return known;
}

FlushGauge::Milliseconds FlushGauge::of_quorum() const {
  const auto known = sorted();
  const std::size_t majority = majority_;
  return known.size() < majority ? 0ms : known[majority - 1];
}

FlushGauge::Milliseconds FlushGauge::of_slowest() const { return sorted().back(); }

std::optional<protocol::FlushTimes> FlushGauge::recent_flushes() const {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  const auto under_way = now - flushing_since_.value_or(now);
  auto measured_for = under_way;
  std::vector<Clock::duration> flushes;
  for (auto sample = recent_.rbegin(); sample != recent_.rend() && measured_for < kLongEnough; ++sample) {
    if (now - sample->at > measured_for + kLongestGap) break;
    flushes.push_back(sample->flush);
    measured_for = now - sample->at + sample->flush;
  }
  if (measured_for < kLongEnough) return std::nullopt;
  if (flushes.empty()) flushes.push_back(under_way);
  std::ranges::sort(flushes);
  if (flushes.size() > 3) flushes.pop_back();
  return protocol::FlushTimes{std::chrono::floor<protocol::Duration>(flushes.front()),
                              std::chrono::floor<protocol::Duration>(std::max(flushes.back(), under_way))};
}

std::optional<FlushGauge::Flush> FlushGauge::last_flush() const {
  const std::lock_guard lock(mutex_);
  if (recent_.empty()) return std::nullopt;
  return Flush{recent_.back().at, recent_.back().took};
}

std::vector<Coordinator> FlushGauge::far_quicker_peers() const {
  const std::lock_guard lock(mutex_);
  const auto now = Clock::now();
  Sample own{.at = now, .flush = now - flushing_since_.value_or(now)};
  if (own.flush < protocol::kSlowFlush && !recent_.empty() && now - recent_.back().at < kLongestGap)
    own = recent_.back();
  // A machine that is starved of cores times its flushes wrongly.
  if (own.flush < protocol::kSlowFlush || starvation_.load() > 0ms) return {};
  std::vector<Coordinator> quicker;
  for (const auto& [peer, flush] : peers_flushes_) {
    // An earlier flush shows nothing, since all the disks may have slowed at once.
    if (flush.ended + kHeadStart >= own.at - own.flush && flush.took * protocol::kFarQuicker <= own.flush)
      quicker.push_back(peer);
  }
  return quicker;
}

}  // namespace gracetree::cluster::etcd
