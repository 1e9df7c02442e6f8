#include "harness/runner/interrupts.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

// Waking a sleeper costs the sender several microseconds.
constexpr double kRatePerSender = 40'000;
constexpr std::uint32_t kMaxSenders = 16;
// Signals queue for a thread that is stopped or waits for a core, and the system's queue is finite.
constexpr std::int32_t kMostQueued = 32;
constexpr int kDrawsPerInterrupt = 16;
constexpr Duration kShortestSleep = 200us;
constexpr Duration kLongestSleep = 50ms;
constexpr Duration kMostBehind = 100ms;

void interrupt_someone(const Board& board, std::mt19937_64& random) {
  for (int draw = 0; draw < kDrawsPerInterrupt; ++draw) {
    const auto processor = static_cast<std::uint32_t>(random() % board.plan().processors);
    const ProcessorSlot& slot = board.processors()[processor];
    const Duty duty = slot.duty;
    const auto queued = static_cast<std::int32_t>(slot.interrupts_sent - slot.interrupts_done);
    if (slot.spared || duty == Duty::kOffline || queued >= kMostQueued) {
      continue;
    }
    if (send_signal(board, processor, interrupt_signal(0))) return;
  }
}

void send_share(const std::stop_token& stop, const Board& board, std::uint32_t sender,
                std::uint32_t senders) {
  const Plan& plan = board.plan();
  std::mt19937_64 random(plan.seed * kMaxSenders + sender);
  for (std::uint32_t phase = 0; phase < plan.phases; ++phase) {
    const Load& load = plan.loads[phase];
    // Senders would crowd out writers, so they use the readers' cores when those have time to spare.
    const bool spare = load.reads_per_second || load.busy + senders <= plan.reader_cores.get().size();
    run_on(spare ? plan.reader_cores.get() : plan.housekeeper_cores.get());
    Schedule schedule =
        board.schedule(phase, load.interrupts_per_second / senders, static_cast<double>(sender) / senders);
    while (schedule.next() != kNever && !stop.stop_requested()) {
      const Time now = Clock::now();
      schedule.skip_to(now - kMostBehind);
      if (schedule.due(now)) {
        interrupt_someone(board, random);
        schedule.advance();
      } else {
        sleep_until(std::clamp(schedule.next(), now + kShortestSleep, now + kLongestSleep));
      }
    }
  }
}

}  // namespace

bool send_signal(const Board& board, std::uint32_t processor, int signal) {
  ProcessorSlot& slot = board.processors()[processor];
  const pid_t process = board.processes()[board.plan().process_of(processor)].ready;
  const pid_t thread = slot.thread;
  if (process == 0 || thread == 0) return false;
  ++slot.interrupts_sent;
  siginfo_t info{};
  info.si_signo = signal;
  info.si_code = SI_QUEUE;
  info.si_value.sival_int = static_cast<int>(slot.mates_before.value_or(0));
  if (syscall(SYS_rt_tgsigqueueinfo, process, thread, signal, &info) == 0) return true;
  ++slot.interrupts_done;
  return false;
}

InterruptSenders::InterruptSenders(const Board& board) {
  double fastest = 0;
  for (const Load& load : board.plan().loads) fastest = std::max(fastest, load.interrupts_per_second);
  const auto senders = std::min(static_cast<std::uint32_t>(std::ceil(fastest / kRatePerSender)), kMaxSenders);
  for (std::uint32_t sender = 0; sender < senders; ++sender) {
    threads_.emplace_back(send_share, std::cref(board), sender, senders);
  }
}

}  // namespace gracetree::workload
