#include "harness/runner/worker.hpp"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <latch>
#include <mutex>
#include <thread>

#include "harness/runner/reader_thread.hpp"
#include "harness/runner/tracker.hpp"
#include "harness/runner/writer_thread.hpp"

namespace gracetree::workload {
namespace {

// Room for a lookup at each depth of signal handler. The default would reserve 8 MiB for each of thousands.
void use_small_stacks() {
#ifndef GRACETREE_SANITIZED
  constexpr std::size_t kStackBytes = 512 << 10;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kStackBytes);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
#endif
}

// The launcher prints the message.
[[noreturn]] void give_up(ProcessSlot& slot, const std::exception& error) {
  static std::mutex first;
  first.lock();
  slot.error = error.what();
  std::_Exit(EXIT_FAILURE);
}

void run_threads(const Worker& worker, Tracker& tracker) {
  const Plan& plan = worker.plan();
  ProcessSlot& slot = worker.board().processes()[worker.process()];
  const std::uint32_t end = plan.one_process ? plan.watcher() : worker.process() + 1;
  using Body = std::function<void(std::latch&)>;
  std::vector<Body> bodies;
  for (std::uint32_t processor = plan.first_processor(worker.process());
       processor < plan.first_processor(end); processor += plan.processors_per_thread) {
    bodies.emplace_back(
        [&, processor](std::latch& ready) { run_readers(worker, tracker, processor, ready); });
  }
  for (std::uint32_t process = std::max(worker.process(), plan.reader_processes); process < end; ++process) {
    const std::uint32_t writer = process - plan.reader_processes;
    bodies.emplace_back([&, writer](std::latch& ready) { run_writer(worker, tracker, writer, ready); });
    for (std::uint32_t waiter = 0; waiter < waiters_per_writer(plan); ++waiter) {
      bodies.emplace_back(
          [&, writer, waiter](std::latch& ready) { run_waiter(worker, tracker, writer, waiter, ready); });
    }
  }

  std::latch ready(std::ssize(bodies));
  std::vector<std::jthread> threads;
  try {
    for (const Body& body : bodies) {
      threads.emplace_back([&] {
        try {
          body(ready);
        } catch (const std::exception& error) {
          give_up(slot, error);
        }
      });
    }
  } catch (const std::system_error& error) {
    give_up(slot, std::system_error(error.code(), "machine.processors: cannot start another thread"));
  }
  ready.wait();
  for (std::uint32_t process = worker.process(); process < end; ++process) {
    worker.board().processes()[process].ready = getpid();
  }
}

}  // namespace

Worker::Worker(const Board& board, std::uint32_t process, bool housekeeping)
    : board_(board),
      process_(process),
      channel_(plan().check_path.str().empty() ? nullptr
                                               : std::make_shared<check::Channel>(plan().check_path.str())),
      domain_(Domain::open(plan().domain.str(), domain_options(housekeeping))),
      job_(domain_, plan()),
      remote_writes_(plan().remote_writes.str().empty() ? nullptr : RemoteWrites::open(plan())) {}

Options Worker::domain_options(bool housekeeping) const {
  const auto cores = plan().housekeeper_cores.get();
  return {.create = false,
          .housekeeping = housekeeping,
          .runs_frees = !plan().replica,
          .housekeeping_cores = {cores.begin(), cores.end()},
          .log_reports = false,
          .on_free = [this](const Free& free) { observe_free(free.bytes.data(), free.note, free.adopted); }};
}

check::Stream& Worker::events() const {
  // The thread may outlive this object, and a stream must not outlive its channel.
  thread_local const std::shared_ptr<check::Channel> channel = channel_;
  thread_local check::Stream stream = channel->attach();
  return stream;
}

void Worker::note_counting_thread() const {
  thread_local bool noted = false;
  if (!std::exchange(noted, true)) ++board_.processes()[process_].counting_threads;
}

void Worker::note_harness_thread() const {
  ProcessSlot& slot = board_.processes()[process_];
  slot.harness_thread_ids.at(slot.harness_threads++) = gettid();
}

// The count comes before the poison, so a kill between them can double it but never lose it.
void Worker::observe_free(std::byte* block, const Note& note, bool adopted) const {
  if (!classifier::holds_rule(block)) return;
  const Time now = Clock::now();
  note_counting_thread();
  ProcessSlot& slot = board_.processes()[process_];
  const classifier::Rule& rule = classifier::rule_in(block);
  if (channel_) events().freed(checked_tag(rule));
  if (!classifier::is_sealed_answer(&rule, rule.key.number)) {
    if (!adopted) ++slot.freed_again;
    return;
  }
  slot.freed.fetch_add(1, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  classifier::poison(block);
  if (note[0] == 0) return;
  const Time began{Clock::duration(note[0])};
  board_.tally(process_, board_.phase_at(began)).retire_to_free.record_shared((now - began).count());
}

void Worker::free(const Retired& retired) const {
  const auto bytes = static_cast<std::int64_t>(domain_.block_bytes(retired.block));
  observe_free(domain_.get<std::byte>(retired.block), retired.note, false);
  if (domain_.free_now(retired.block) != Status::ok) ++board_.processes()[process_].freed_again;
  board_.control().retired_bytes.fetch_sub(bytes, std::memory_order_relaxed);
}

int run_worker(const std::filesystem::path& board_path, std::uint32_t process) {
  const Board board(board_path);
  if (process >= board.plan().watcher()) throw std::out_of_range("the run has no such process");
  try {
    const TrackerType& type = find_tracker(board.plan().tracker.str());
    const Worker worker(board, process, type.traits.native);
    const std::unique_ptr<Tracker> tracker = type.make(worker);
    use_small_stacks();
    handle_interrupts();
    run_threads(worker, *tracker);
  } catch (const std::exception& error) {
    give_up(board.processes()[process], error);
  }
  return EXIT_SUCCESS;
}

}  // namespace gracetree::workload
