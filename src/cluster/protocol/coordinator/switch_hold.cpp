#include "cluster/protocol/coordinator/switch_hold.hpp"

namespace gracetree::protocol {
namespace {

constexpr Duration kAnswerSlack = std::chrono::milliseconds(20);
/// A load gets this many holds, however long they take.
constexpr unsigned kLeastHolds = 8;

}  // namespace

void SwitchHold::begin(Step step, Time now) {
  // Writers get twice as long between two holds.
  if (step_ == Step::kHolding) rest_ends_ = now + 2 * (now - step_began_);
  step_ = step;
  step_began_ = awaited_at_ = now;
}

const char* SwitchHold::poll(const RootState& root, const Readiness& readiness, PollClock& clock) {
  const Time now = clock.now();
  const Position last = root.ledger.last_record();
  if (!first_poll_) first_poll_ = answered_at_ = now;

  if (readiness.loader == LoaderState::kLate) {
    begin(Step::kResting, now);
  } else if (step_ == Step::kResting && clock.due(rest_ends_)) {
    begin(Step::kTiming, now);
    awaited_ = last;
  } else if (step_ == Step::kTiming && readiness.confirmed >= awaited_) {
    round_trip_ = std::min(std::max(round_trip_, now - awaited_at_), 2 * root.config.unavailable_after);
    answered_at_ = now;
    ++holds_;
    begin(Step::kHolding, now);
  }
  if (step_ == Step::kHolding) {
    // The round trip starts once the batch that the store was writing has left the root.
    if (awaited_ != last) awaited_at_ = now;
    awaited_ = last;
    if (root.store.writing() || !clock.due(awaited_at_ + round_trip_ + kAnswerSlack)) return nullptr;
    begin(Step::kResting, now);
  }

  const Duration patience = 5 * root.config.unavailable_after + root.store.allowance();
  if (now - (holds_ < kLeastHolds ? answered_at_ : *first_poll_) <= patience) return nullptr;
  return readiness.loader == LoaderState::kLate ? "the loader does not answer"
                                                : "the loader's host stays too far behind the log";
}

}  // namespace gracetree::protocol
