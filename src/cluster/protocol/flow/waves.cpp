#include "cluster/protocol/flow/waves.hpp"

#include <bit>

namespace gracetree::protocol {
namespace {

/// Behind a long stall, the oldest batches share the first entry, and so seem older than they are.
constexpr std::size_t kMaxOpen = 1 << 16;
constexpr Duration kSecond = std::chrono::seconds(1);
constexpr Duration kRecent = 2 * kSecond;
constexpr std::array kStages{&StageTimes::queue, &StageTimes::commit, &StageTimes::wave,
                             &StageTimes::applying, &StageTimes::grace};

Duration reported(std::uint64_t microseconds) {
  return Duration(std::min(microseconds, std::uint64_t{1} << 40));
}

}  // namespace

Waves::Waves(const Ledger& ledger, Time now)
    : records_(ledger.records()), last_record_(ledger.freed_through()) {
  note_commit(ledger, now, now, now);
}

void Waves::note_commit(const Ledger& ledger, Time queued_at, Time started_at, Time now) {
  if (open_.size() == kMaxOpen) {
    Open& second = open_[1];
    open_[0].point = second.point;
    open_[0].has_records |= second.has_records;
    open_[0].changes += second.changes;
    second = open_[0];
    open_.pop_front();
  }
  open_.push_back({.queued_at = queued_at, .started_at = started_at, .committed_at = now});
  Open& wave = open_.back();
  wave.point = ledger.point();
  wave.has_records |= ledger.last_record() > std::exchange(last_record_, ledger.last_record());
  wave.changes += ledger.records() - std::exchange(records_, ledger.records());
}

void Waves::record(const Open& wave, const Progress& progress, Incarnation last, Time now) {
  const std::chrono::nanoseconds waited = now - wave.queued_at;
  const std::size_t bucket = std::bit_width(static_cast<std::uint64_t>(waited.count()));
  buckets_[std::min(bucket, buckets_.size() - 1)] += wave.changes;

  while (!seconds_.empty() && now - seconds_.front().since > kRecent) seconds_.pop_front();
  if (seconds_.empty() || now - seconds_.back().since >= kSecond) seconds_.push_back({.since = now});
  Second& second = seconds_.back();
  const StageTimes times{wave.started_at - wave.queued_at, wave.committed_at - wave.started_at,
                         now - wave.committed_at, reported(progress.applying_us),
                         reported(progress.grace_us)};
  for (const auto stage : kStages) {
    second.sum.*stage += times.*stage;
    second.worst.*stage = std::max(second.worst.*stage, times.*stage);
  }
  ++second.waves;
  ++second.last[last];
}

std::optional<LogPoint> Waves::note_complete(Position complete, const Progress& progress, Incarnation last,
                                             Time now) {
  std::optional<LogPoint> end;
  for (; !open_.empty() && open_.front().point.position <= complete; open_.pop_front()) {
    end = open_.front().point;
    if (open_.front().has_records) record(open_.front(), progress, last, now);
  }
  return end;
}

std::size_t Waves::count_after(Position passed, std::size_t limit) const {
  std::size_t count = 0;
  while (count < std::min(limit, open_.size()) && open_[open_.size() - 1 - count].point.position > passed)
    ++count;
  return count;
}

std::optional<Time> Waves::first_commit_after(Position passed) const {
  const auto first = std::ranges::partition_point(
      open_, [passed](const Open& wave) { return wave.point.position <= passed; });
  return first == open_.end() ? std::nullopt : std::optional(first->committed_at);
}

Incarnation Waves::usually_last(Time now) const {
  std::map<Incarnation, unsigned> counts{{Incarnation{}, 0}};
  for (const Second& second : seconds_) {
    if (now - second.since > kRecent) continue;
    for (const auto& [member, count] : second.last) counts[member] += count;
  }
  return std::max_element(counts.begin(), counts.end(),
                          [](const auto& a, const auto& b) { return a.second < b.second; })
      ->first;
}

void Waves::describe(ClusterStatus& status, Time now) const {
  status.latency_buckets = buckets_;
  std::int64_t waves = 0;
  for (const Second& second : seconds_) {
    if (now - second.since > kRecent) continue;
    waves += second.waves;
    for (const auto stage : kStages) {
      status.mean_times.*stage += second.sum.*stage;
      status.worst_times.*stage = std::max(status.worst_times.*stage, second.worst.*stage);
    }
  }
  for (const auto stage : kStages) status.mean_times.*stage /= std::max<std::int64_t>(waves, 1);
  const auto oldest =
      std::find_if(open_.begin(), open_.end(), [](const Open& wave) { return wave.has_records; });
  if (oldest != open_.end()) status.oldest_open_for = now - oldest->committed_at;
  status.worst_times.wave = std::max(status.worst_times.wave, status.oldest_open_for);
}

}  // namespace gracetree::protocol
