#include "harness/runner/reader_thread.hpp"

#include <unistd.h>

#include <cerrno>
#include <mutex>

#include "harness/runner/carrier.hpp"
#include "harness/runner/interrupts.hpp"
#include "harness/runner/lone_reader.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

thread_local std::deque<Reader>* own_readers = nullptr;
thread_local Reader* interrupted_reader = nullptr;

// The launcher's signal says which of the thread's processors it is for. A nested one is for the same.
void on_signal(int signal, siginfo_t* info, void* /*context*/) {
  if (own_readers == nullptr) return;
  const int saved_errno = errno;
  if (info->si_code == SI_QUEUE) interrupted_reader = &(*own_readers)[info->si_value.sival_int];
  Reader* const reader = interrupted_reader;
  ProcessorSlot& slot = reader->slot();
  const bool miscount = signal == miscount_signal();
  const auto depth = static_cast<std::uint32_t>(signal - interrupt_signal(0));
  ++slot.handler_depth;
  miscount ? reader->on_miscount() : reader->on_interrupt(depth);
  --slot.handler_depth;
  if (miscount || depth == 0) ++slot.interrupts_done;
  errno = saved_errno;
}

// One thread registers at a time, so that its processors are neighbours in the tracker.
std::vector<std::unique_ptr<TrackedThread>> attach_all(const Plan& plan, Tracker& tracker,
                                                       std::uint32_t first, std::size_t count) {
  const auto attach = [&](std::uint32_t processor) {
    return tracker.attach({plan.processor_name(processor), processor, Tracker::Role::kReader});
  };
  if (count > 1 && find_tracker(plan.tracker.str()).traits.knows_only_threads) {
    return share_registration(attach(first), count);
  }
  static std::mutex registering;
  const std::scoped_lock lock(registering);
  std::vector<std::unique_ptr<TrackedThread>> all(count);
  for (auto& one : all) one = attach(first++);
  return all;
}

}  // namespace

void handle_interrupts() {
  struct sigaction action {};
  action.sa_sigaction = on_signal;
  action.sa_flags = SA_RESTART | SA_SIGINFO;
  // A miscount inside a trampoline would be undone by it.
  sigaddset(&action.sa_mask, miscount_signal());
  for (std::uint32_t depth = 0; depth <= kMaxInterruptDepth; ++depth) {
    sigaction(interrupt_signal(depth), &action, nullptr);
    sigaddset(&action.sa_mask, interrupt_signal(depth));
  }
}

void run_readers(const Worker& worker, Tracker& tracker, std::uint32_t first, std::latch& ready) {
  const Plan& plan = worker.plan();
  const bool carries = plan.processors_per_thread > 1;
  const auto cores = plan.reader_cores.get();
  run_on(carries ? cores.subspan((plan.first_cpu + first) / plan.processors_per_thread % cores.size(), 1)
                 : cores);
  std::deque<Reader> readers;
  std::uint32_t processor = first;
  for (auto& tracked : attach_all(plan, tracker, first, worker.board().thread_mates(first).size())) {
    readers.emplace_back(worker, std::move(tracked), processor++);
  }
  own_readers = &readers;
  for (Reader& reader : readers) reader.slot().thread = gettid();
  ready.count_down();
  carries ? drive_together(worker.board(), readers) : drive_alone(worker.board(), readers.front());
  // A drain waits for a grace period, which none of the others may hold.
  for (Reader& reader : readers) {
    reader.close_section();
    reader.set_busy(false);
  }
  for (Reader& reader : readers) reader.drain();
  own_readers = nullptr;
}

}  // namespace gracetree::workload
