#include "cluster/protocol/coordinator/sightings.hpp"

namespace gracetree::protocol {
namespace {

using Milliseconds = std::chrono::milliseconds;

/// Over a century, and far from overflowing a Time.
constexpr std::uint64_t kOldestMs = std::uint64_t{1} << 42;
/// Clocks that merely run at different rates differ by less between two answers.
constexpr Milliseconds kLeastLoss{100};

}  // namespace

void Sightings::note(Incarnation incarnation, Time time) {
  Time& last = last_.try_emplace(incarnation, time).first->second;
  last = std::max(last, time);
}

std::optional<Time> Sightings::last(Incarnation incarnation) const {
  const auto found = last_.find(incarnation);
  return found == last_.end() ? std::nullopt : std::optional(found->second);
}

void Sightings::forget_if(const std::function<bool(Incarnation)>& gone) {
  std::erase_if(last_, [&](const auto& each) { return gone(each.first); });
}

RecallQuestion Sightings::ask(Time now) const {
  return {nonce_, static_cast<std::uint64_t>(now.time_since_epoch().count())};
}

RecallAnswer Sightings::answer(const RecallQuestion& question, Time now) const {
  RecallAnswer answer{.to = question, .made = ask(now)};
  for (const auto& [incarnation, time] : last_) {
    const auto age = static_cast<std::uint64_t>(std::chrono::ceil<Milliseconds>(now - time).count());
    answer.ages_ms.emplace_hint(answer.ages_ms.end(), incarnation, age);
  }
  return answer;
}

void Sightings::compare_clocks(Address peer, const RecallQuestion& reading, Time now) {
  const auto known = peers_.find(peer);
  if (known == peers_.end() || known->second.nonce != reading.nonce) return;
  const Duration lost(
      static_cast<std::int64_t>(reading.asked_at - ask(now).asked_at - known->second.most_ahead));
  if (lost < kLeastLoss) return;
  const Time oldest = now - Milliseconds(kOldestMs);
  for (auto& [incarnation, time] : last_) time = time - oldest > lost ? time - lost : oldest;
  for (auto& [address, clock] : peers_) clock.most_ahead += static_cast<std::uint64_t>(lost.count());
  corrected_at_ = ask(now).asked_at;
}

bool Sightings::learn(Address peer, const RecallAnswer& answer, Time now) {
  compare_clocks(peer, answer.made, now);
  if (answer.to.nonce != nonce_ || answer.to.asked_at > ask(now).asked_at ||
      answer.to.asked_at < corrected_at_)
    return false;
  peers_[peer] = {answer.made.nonce, answer.made.asked_at - answer.to.asked_at};
  const Time asked_at{Duration(answer.to.asked_at)};
  for (const auto& [incarnation, age] : answer.ages_ms)
    note(incarnation, asked_at - Milliseconds(std::min(age, kOldestMs)));
  return true;
}

}  // namespace gracetree::protocol
