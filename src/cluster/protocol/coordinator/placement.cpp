#include "cluster/protocol/coordinator/placement.hpp"

namespace gracetree::protocol {
namespace {

Duration microseconds(std::uint64_t count) { return Duration(std::min<std::uint64_t>(count, UINT32_MAX)); }

}  // namespace

bool is_slow(const std::optional<FlushTimes>& flushes) { return flushes && flushes->least >= kSlowFlush; }

void Successors::note_answer(Address from, const Lead& answer, Time now) {
  answers_[from] = {now, answer.can_succeed};
  if (const std::optional<Flushes>& said = answer.flushes)
    answers_[from].flushes = {microseconds(said->least_us), microseconds(said->most_us)};
}

void Successors::note_unreachable(Address peer) { answers_.erase(peer); }

bool Successors::is_ready(Address standby, Time now) const {
  return config_.coordinators.votes(standby) && standby != self_ && answer_of(standby).can_succeed &&
         is_fresh(answer_of(standby), now);
}

// Coordinators are mostly restarted in order, so the one before this one has already had its turn.
std::vector<Address> Successors::ready(Time now) const {
  std::vector<Address> found = config_.coordinators.round_from(self_);
  std::ranges::reverse(found);
  std::erase_if(found, [&](Address standby) { return !is_ready(standby, now); });
  std::stable_partition(found.begin(), found.end(),
                        [this](Address each) { return !is_slow(answer_of(each).flushes); });
  return found;
}

std::optional<Address> Successors::choose(Time now) const {
  const std::vector<Address> found = ready(now);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

// Unless a majority is quick, every commit waits for a slow disk, wherever the root and the leader are.
std::vector<Successors::SlowDisk> Successors::slow_disks(const FlushTimes& own, Time now) const {
  std::vector<SlowDisk> found;
  for (const Address suspect : config_.coordinators.round_from(self_)) {
    const std::optional<FlushTimes> flushes = suspect == self_ ? own : answer_of(suspect).flushes;
    if (!flushes || !is_slow(flushes) || (suspect != self_ && !is_fresh(answer_of(suspect), now))) continue;
    const auto is_far_quicker = [&](const std::optional<FlushTimes>& other) {
      return other && other->most * kFarQuicker <= flushes->least;
    };
    std::vector<Address> quick = ready(now);
    std::erase_if(quick, [&](Address each) { return !is_far_quicker(answer_of(each).flushes); });
    if (quick.size() + (is_far_quicker(own) ? 1 : 0) >= config_.coordinators.majority())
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
