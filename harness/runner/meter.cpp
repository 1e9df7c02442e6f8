#include "harness/runner/meter.hpp"

#include <algorithm>

namespace gracetree::workload {

Meter::Meter(const Board& board, WorkerProcesses& crew)
    : board_(board), crew_(crew), phases_(board.plan().phases) {}

void Meter::count_mode_time(Time now) {
  mode_time_[board_.control().unsynchronised] += now - mode_counted_;
  mode_counted_ = now;
}

void Meter::switch_mode() {
  count_mode_time(Clock::now());
  board_.control().unsynchronised ^= 1;
}

Meter::Mark Meter::mark() {
  Mark mark{.time = Clock::now()};
  count_mode_time(mark.time);
  mark.mode_time = mode_time_;
  for (const ProcessorSlot& slot : board_.processors()) {
    for (const int mode : {0, 1}) mark.reads[mode] += slot.reads[mode];
    mark.interrupts += slot.interrupts;
    mark.signals += slot.signals;
  }
  mark.housekeeping = crew_.housekeeping_time();
  return mark;
}

void Meter::turn_to(std::optional<std::uint32_t> phase) {
  const Mark end = mark();
  if (phase_) {
    const Mark& start = phase_start_;
    // Marks are taken a little late; a host that began in mid-phase is far short.
    const Duration planned = board_.plan().loads[*phase_].duration;
    const bool joined_late = start.time - board_.phase_begin(*phase_) > std::chrono::milliseconds(200);
    const bool left_early = end.time < board_.phase_begin(*phase_ + 1);
    const double length = seconds(joined_late || left_early ? planned : end.time - start.time);
    const auto rate = [](std::uint64_t count, double time) {
      return time > 0 ? static_cast<double>(count) / time : 0;
    };
    PhaseResult& result = phases_[*phase_];
    result.reads_per_second = rate(end.reads[0] - start.reads[0], length);
    for (const int mode : {0, 1}) {
      result.paired_reads_per_second[mode] =
          rate(end.reads[mode] - start.reads[mode], seconds(end.mode_time[mode] - start.mode_time[mode]));
    }
    result.interrupts_per_second = rate(end.interrupts - start.interrupts, length);
    result.signals_per_second = rate(end.signals - start.signals, length);
    result.housekeeper_cores = seconds(end.housekeeping - start.housekeeping) / length;
  }
  phase_ = phase;
  phase_start_ = end;
}

std::uint64_t Meter::scheduled_before(Time time) const {
  const Plan& plan = board_.plan();
  std::uint64_t count = 0;
  for (std::uint32_t phase = 0; phase <= board_.phase_at(time); ++phase) {
    count += board_.reader_replacements(phase).count_before(time);
    for (std::uint32_t writer = 0; writer < plan.writers; ++writer) {
      count += board_.writer_replacements(phase, writer).count_before(time);
    }
  }
  return count;
}

void Meter::tick(std::uint64_t retired_bytes, bool calm) {
  if (phase_) {
    std::uint64_t& peak = phases_[*phase_].peak_retired_bytes;
    peak = std::max(peak, retired_bytes);
  }
  constexpr std::chrono::milliseconds kInFlight{25};
  const Time now = Clock::now();
  const std::uint64_t scheduled = scheduled_before(now);
  std::uint64_t accepted = 0;
  for (const ProcessSlot& slot : board_.processes()) accepted += slot.accepted;
  if (calm) {
    calm_scheduled_ += scheduled - scheduled_;
    calm_accepted_ += accepted - accepted_;
  } else if (calm_ && calm_scheduled_ > calm_accepted_) {
    // What fell due just before the fault, and was still on its way, belongs to the fault.
    const std::uint64_t recent = scheduled_ - scheduled_before(ticked_ - kInFlight);
    calm_scheduled_ -= std::min(recent, calm_scheduled_ - calm_accepted_);
  }
  calm_ = calm;
  ticked_ = now;
  scheduled_ = scheduled;
  accepted_ = accepted;
}

void Meter::read_into(HostResult& result) const {
  const Plan& plan = board_.plan();
  result.phases = phases_;
  for (std::uint32_t phase = 0; phase < plan.phases; ++phase) {
    PhaseResult& sum = result.phases[phase];
    for (std::uint32_t process = 0; process < plan.processes(); ++process) {
      const Tally& tally = board_.tally(process, phase);
      sum.replaced += tally.replaced;
      sum.refused += tally.refused;
      sum.expedited_requested += tally.expedited_requested;
      sum.expedited_refused += tally.expedited_refused;
      sum.caller_cores += seconds(Duration(tally.tracker_ns)) / seconds(plan.loads[phase].duration);
      sum.readers_held += seconds(Duration(tally.held_ns)) / seconds(plan.loads[phase].duration);
      sum.retire_to_free.merge(tally.retire_to_free);
      sum.writer_late.merge(tally.writer_late);
      sum.synchronize.merge(tally.synchronize);
      sum.expedited.merge(tally.expedited);
    }
  }
  result.calm_scheduled = calm_scheduled_;
  result.calm_accepted = std::min(calm_accepted_, calm_scheduled_);
  for (const ProcessorSlot& slot : board_.processors()) {
    result.reads += slot.reads[0] + slot.handler_reads;
    result.wrong_answers += slot.wrong_answers;
    result.violations += slot.violations;
  }
}

}  // namespace gracetree::workload
