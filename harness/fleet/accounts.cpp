#include "harness/fleet/accounts.hpp"

#include <fmt/format.h>

#include <utility>

namespace gracetree::fleet {
namespace {

using namespace std::chrono_literals;
using cluster::Outcome;
using workload::Clock;
using workload::Time;

constexpr int kTicksPerMeasure = 10;
constexpr auto kVerdictDeadline = 1s;

}  // namespace

Accounts::Accounts(const workload::Workload& workload, const MemberState& board,
                   std::optional<std::uint32_t> writer, Tell tell)
    : workload_(workload),
      board_(board),
      writer_(writer),
      tell_(std::move(tell)),
      start_(board.start),
      next_tick_(start_ + (std::max(Clock::now() - start_, {}) / kTickPeriod + 1) * kTickPeriod) {
  clear_measured();
}

// A fault restarts the count once the cluster has had its time to recover. After the root's loss that time
// runs from the fault's start, since another coordinator takes over.
bool Accounts::is_late(const Answer& answer) const {
  if (!workload_.phases[answer.phase].overload || answer.answered - answer.began <= kVerdictDeadline)
    return false;
  return std::ranges::none_of(workload_.faults, [&](const workload::Fault& fault) {
    const bool takeover = fault.target == workload::FaultTarget::kRoot && fault.count == 1;
    const Time recovered = start_ + fault.at + (takeover ? 1s : fault.length + kRecovery);
    return answer.answered >= start_ + fault.at && answer.answered <= recovered + kVerdictDeadline;
  });
}

void Accounts::replaced(const Answer& answer) {
  const std::lock_guard lock(mutex_);
  workload::PhaseResult& phase = measured_.result.phases[answer.phase];
  Verdicts& verdicts = measured_.verdicts[answer.phase];
  if (writer_) {
    --unanswered_;
    phase.writer_late.record((answer.began - answer.due).count());
  }
  verdicts.late += is_late(answer) ? 1 : 0;
  (answer.outcome == Outcome::kOk ? verdicts.accept_times : verdicts.refusal_times)
      .record((answer.answered - answer.began).count());
  if (answer.outcome == Outcome::kRejected && measured_.result.problems.empty()) {
    measured_.result.problems.push_back(
        fmt::format("the sound replacement at position {} was rejected", answer.position));
  }
  if (answer.outcome != Outcome::kOk) {
    ++phase.refused;
    if (answer.outcome == Outcome::kUnknown) {
      ++verdicts.unknown;
    } else {
      tick_.refused.insert(answer.serial);
    }
    return;
  }
  ++phase.replaced;
  const bool calm = !workload_.phases[answer.phase].overload && !is_disturbed(workload_, answer.due - start_);
  measured_.result.calm_accepted += calm ? 1 : 0;
  tick_.accepted.insert(answer.serial);
  tick_.revisions.insert(answer.revision);
  if (answer.position % Sightings::kStride == 0)
    sightings_.begun.push_back({answer.position, answer.began.time_since_epoch().count()});
  retired_bytes_ += answer.bytes;
  // Several processes' answers can arrive out of order.
  auto place = retired_.end();
  while (place != retired_.begin() && std::prev(place)->position > answer.position) --place;
  retired_.insert(place, answer);
}

void Accounts::came_into_force(std::uint32_t phase, Time due) {
  const std::lock_guard lock(mutex_);
  measured_.verdicts[phase].in_force_times.record((Clock::now() - due).count());
}

void Accounts::reached_healthy_hosts(std::uint32_t phase, Time due) {
  const std::lock_guard lock(mutex_);
  measured_.verdicts[phase].healthy_times.record((Clock::now() - due).count());
}

void Accounts::synchronized(std::uint32_t phase, bool expedited, Time began, bool accepted) {
  const std::lock_guard lock(mutex_);
  --unanswered_;
  workload::PhaseResult& result = measured_.result.phases[phase];
  result.expedited_requested += expedited ? 1 : 0;
  if (accepted) (expedited ? result.expedited : result.synchronize).record((Clock::now() - began).count());
  if (!accepted && expedited) ++result.expedited_refused;
}

void Accounts::count_frees() {
  for (; !retired_.empty(); retired_.pop_front()) {
    const Answer& request = retired_.front();
    const std::optional<Time> freed = board_.frees.find(request.position, cursor_);
    if (!freed) return;
    measured_.result.phases[request.phase].retire_to_free.record((*freed - request.began).count());
    tick_.slowest_s = std::max(tick_.slowest_s, workload::seconds(*freed - request.began));
    ++tick_.freed;
    retired_bytes_ -= request.bytes;
  }
}

bool Accounts::tick(bool ending) {
  const Time now = Clock::now();
  if (now < next_tick_) return false;
  next_tick_ += ((now - next_tick_) / kTickPeriod + 1) * kTickPeriod;

  std::unique_lock lock(mutex_);
  count_frees();
  const bool waiting = unanswered_ != 0 || !retired_.empty();
  WriterTick tick = std::exchange(tick_, {});
  tick.writer = writer_.value_or(WriterTick::kReaders);
  tick.at_s = workload::seconds(now - start_);
  tick.retired_bytes = retired_bytes_;
  tick.waiting = std::exchange(was_waiting_, waiting) && waiting;
  tick.done = ending && !waiting;
  std::optional<Measured> measured;
  Sightings sightings;
  if (tick.done || ++ticks_ % kTicksPerMeasure == 0) {
    measured = std::move(measured_);
    clear_measured();
    std::swap(sightings, sightings_);
  }
  lock.unlock();
  if (measured) tell_(*measured);
  if (!sightings.begun.empty()) tell_(sightings);
  tell_(tick);
  return tick.done;
}

void Accounts::flush() {
  next_tick_ = Clock::now();
  ticks_ = kTicksPerMeasure - 1;
  tick(false);
}

void Accounts::clear_measured() {
  measured_ = {};
  measured_.result.phases.resize(workload_.phases.size());
  measured_.verdicts.resize(workload_.phases.size());
}

}  // namespace gracetree::fleet
