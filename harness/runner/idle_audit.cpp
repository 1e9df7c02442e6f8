#include "harness/runner/idle_audit.hpp"

#include <algorithm>

#include "harness/runner/kernel_counts.hpp"

namespace gracetree::workload {
namespace {

std::uint64_t disturbances_of(std::span<const ProcessorSlot> thread) {
  std::uint64_t sum = 0;
  for (const ProcessorSlot& slot : thread) sum += std::uint64_t{slot.orders} + slot.interrupts_sent;
  return sum;
}

}  // namespace

IdleAudit::IdleAudit(const Board& board) : board_(board), stretches_(board.plan().processors) {}

void IdleAudit::sample_one(std::uint32_t processor) {
  constexpr std::size_t kMostNamed = 5;
  const ProcessorSlot& slot = board_.processors()[processor];
  Stretch& stretch = stretches_[processor];
  const auto status =
      thread_status(board_.processes()[board_.plan().process_of(processor)].ready, slot.thread);
  if (!status || disturbances_of(board_.thread_mates(processor)) != stretch.disturbances) {
    stretch.open = false;
    return;
  }
  const Time now = Clock::now();
  if (stretch.open) {
    const std::uint64_t rise = status->context_switches - stretch.context_switches;
    if (rise > 0 && woken_.size() < kMostNamed) woken_.push_back(board_.plan().processor_name(processor));
    wakeups_ += rise;
    watched_ += now - stretch.sampled;
  }
  stretch.open = stretch.open || status->sleeping;
  stretch.context_switches = status->context_switches;
  stretch.sampled = now;
}

void IdleAudit::open_stretches(bool spared_only) {
  for (std::uint32_t processor = 0; processor < stretches_.size();
       processor += board_.plan().processors_per_thread) {
    const std::scoped_lock lock(mutex_);
    Stretch& stretch = stretches_[processor];
    // Waiting for the next call lets a wake that was still on its way arrive first.
    if (const std::uint64_t disturbances = disturbances_of(board_.thread_mates(processor));
        disturbances != stretch.disturbances) {
      stretch = {.disturbances = disturbances};
      continue;
    }
    const auto left_alone = [&](const ProcessorSlot& slot) {
      const Duty duty = slot.duty;
      const bool idle = duty == Duty::kNone && !slot.busy && (slot.spared || !spared_only);
      const bool quiet = slot.settled() && slot.interrupts_done == slot.interrupts_sent;
      return quiet && (idle || duty == Duty::kOffline);
    };
    if (!stretch.open && std::ranges::all_of(board_.thread_mates(processor), left_alone))
      sample_one(processor);
  }
}

void IdleAudit::sample(std::uint32_t first, std::uint32_t count) {
  for (std::uint32_t processor = board_.plan().first_of_thread(first); processor < first + count;
       processor += board_.plan().processors_per_thread) {
    const std::scoped_lock lock(mutex_);
    if (stretches_[processor].open) sample_one(processor);
  }
}

}  // namespace gracetree::workload
