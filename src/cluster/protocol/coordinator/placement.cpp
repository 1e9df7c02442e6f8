#include "cluster/protocol/coordinator/placement.hpp"

namespace gracetree::protocol {
namespace {

/// A change takes about four flushes, so a slower disk than this makes writers wait for a quarter second.
constexpr Duration kSlowFlush = std::chrono::milliseconds(60);
constexpr int kFarQuicker = 4;

Duration microseconds(std::uint64_t count) { return Duration(std::min<std::uint64_t>(count, UINT32_MAX)); }

}  // namespace

bool is_slow(const std::optional<FlushTimes>& flushes) { return flushes && flushes->least >= kSlowFlush; }

void Successors::note_answer(Address from, const Lead& answer, Time now) {
  answers_[from] = {now, answer.can_succeed};
  if (const std::optional<Flushes>& said = answer.flushes)
    answers_[from].flushes = {microseconds(said->least_us), microseconds(said->most_us)};
}

void Successors::note_unreachable(Address peer) {
  if (peer < answers_.size()) answers_[peer] = {};
}

bool Successors::is_ready(Address standby, Time now) const {
  return standby < answers_.size() && standby != self_ && answers_[standby].can_succeed &&
         is_fresh(answers_[standby], now);
}

// Coordinators are mostly restarted in order, so the one before this one has already had its turn.
std::vector<Address> Successors::ready(Time now) const {
  std::vector<Address> found;
  for (Address step = 1; step < config_.coordinators; ++step) {
    const Address standby = (self_ + config_.coordinators - step) % config_.coordinators;
    if (is_ready(standby, now)) found.push_back(standby);
  }
  std::stable_partition(found.begin(), found.end(),
                        [this](Address each) { return !is_slow(answers_[each].flushes); });
  return found;
}

std::optional<Address> Successors::choose(Time now) const {
  const std::vector<Address> found = ready(now);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

// Unless a majority is quick, every commit waits for a slow disk, wherever the root and the leader are.
std::vector<Successors::SlowDisk> Successors::slow_disks(const FlushTimes& own, Time now) const {
  std::vector<SlowDisk> found;
  for (Address step = 0; step < config_.coordinators; ++step) {
    const Address suspect = (self_ + step) % config_.coordinators;
    const std::optional<FlushTimes> flushes = step == 0 ? own : answers_[suspect].flushes;
    if (!flushes || !is_slow(flushes) || (step != 0 && !is_fresh(answers_[suspect], now))) continue;
    const auto is_far_quicker = [&](const std::optional<FlushTimes>& other) {
      return other && other->most * kFarQuicker <= flushes->least;
    };
    std::vector<Address> quick = ready(now);
    std::erase_if(quick, [&](Address each) { return !is_far_quicker(answers_[each].flushes); });
    if (2 * (quick.size() + (is_far_quicker(own) ? 1 : 0)) > config_.coordinators)
      found.push_back({suspect, flushes->least, quick.front()});
  }
  return found;
}

void LeaderWatch::note(std::optional<Summons> wanted, Time now) {
  if (!std::exchange(wanted_, wanted)) wanted_since_ = now;
  if (!wanted && now - summoned_at_ > 16 * wait_) wait_ = kShortestWait;
}

std::optional<Summons> LeaderWatch::take_turn(Time now) {
  if (!wanted_ || now - (wanted_ == Summons::kByElection ? summoned_at_ : wanted_since_) < wait_)
    return std::nullopt;
  summoned_at_ = now;
  wait_ = std::min(2 * wait_, kLongestWait);
  return std::exchange(wanted_, std::nullopt);
}

}  // namespace gracetree::protocol
