#include "cluster/protocol/coordinator/placement.hpp"

namespace gracetree::protocol {
namespace {

/// A change takes about four flushes, so a slower disk than this makes writers wait for a quarter second.
constexpr Duration kSlowFlush = std::chrono::milliseconds(60);
constexpr int kFarQuicker = 4;

}  // namespace

void Successors::note_answer(Address from, const Lead& answer, Time now) {
  answers_[from] = {now, answer.can_succeed};
  if (answer.flush_us) answers_[from].flush = Duration(std::min<std::uint64_t>(*answer.flush_us, UINT32_MAX));
}

void Successors::note_unreachable(Address peer) {
  if (peer < answers_.size()) answers_[peer] = {};
}

bool Successors::is_ready(Address standby, Time now) const {
  return standby < answers_.size() && standby != self_ && answers_[standby].can_succeed &&
         now - answers_[standby].at < 3 * config_.heartbeat;
}

// Coordinators are mostly restarted in order, so the one before this one has already had its turn.
std::vector<Address> Successors::ready(Time now) const {
  std::vector<Address> found;
  for (Address step = 1; step < config_.coordinators; ++step) {
    const Address standby = (self_ + config_.coordinators - step) % config_.coordinators;
    if (is_ready(standby, now)) found.push_back(standby);
  }
  std::ranges::stable_partition(found, [this](Address each) { return answers_[each].flush < kSlowFlush; });
  return found;
}

std::optional<Address> Successors::choose(Time now) const {
  const std::vector<Address> found = ready(now);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

// Unless a majority is quick without this coordinator, every root's commits would wait for a slow disk.
std::optional<Address> Successors::choose_quicker(const std::optional<FlushTimes>& own, Time now) const {
  if (!own || own->least < kSlowFlush) return std::nullopt;
  std::vector<Address> quick = ready(now);
  std::erase_if(quick, [&](Address each) {
    const std::optional<Duration>& flush = answers_[each].flush;
    return !flush || *flush * kFarQuicker > own->least;
  });
  return 2 * quick.size() > config_.coordinators ? std::optional(quick.front()) : std::nullopt;
}

void LeaderWatch::note(bool is_apart, Time now) {
  apart_since_ = is_apart ? std::optional(apart_since_.value_or(now)) : std::nullopt;
  if (!is_apart && now - summoned_at_ > 16 * wait_) wait_ = kShortestWait;
}

bool LeaderWatch::take_turn(Time now) {
  if (!apart_since_ || now - *apart_since_ < wait_) return false;
  apart_since_.reset();
  summoned_at_ = now;
  wait_ = std::min(2 * wait_, kLongestWait);
  return true;
}

}  // namespace gracetree::protocol
