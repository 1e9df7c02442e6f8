#include "harness/runner/reader_thread.hpp"

#include <unistd.h>

#include <cerrno>

#include "harness/runner/interrupts.hpp"
#include "harness/runner/machine_limits.hpp"
#include "harness/runner/replacer.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;
using enum Lookups::Role;

// A reader looks at its orders, and at the clock if it needs to, once in about this many reads.
constexpr std::uint32_t kReadsPerRound = 256;
constexpr std::uint32_t kReadsPerInterrupt = 2;
// A paced reader sleeps for at least this long, and for longer where a core would otherwise spend its time on
// waking readers.
constexpr Duration kShortestRest = 1ms;
constexpr double kMostWakesPerCore = 2'000;
constexpr Duration kLongestRestWithChores = 20ms;
constexpr double kMostSecondsBehind = 0.5;
// Shorter sections cannot be taken for stalls.
constexpr Duration kNotableSection = 100ms;

Duration to_duration(double time_s) {
  constexpr double kLongest = 1e6;
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(std::min(time_s, kLongest)));
}

// Takes up to `most` of the events that have fallen due and that no other reader has taken.
std::uint64_t take_due(const Schedule& schedule, std::atomic<std::uint64_t>& taken, Time now,
                       std::uint64_t most) {
  const std::uint64_t due = schedule.count_before(now);
  for (std::uint64_t seen = taken.load(std::memory_order_relaxed); seen < due;) {
    const std::uint64_t count = std::min(most, due - seen);
    if (taken.compare_exchange_weak(seen, seen + count, std::memory_order_relaxed)) return count;
  }
  return 0;
}

class Reader {
 public:
  Reader(const Worker& worker, Tracker& tracker, std::uint32_t processor);

  void run();
  void on_interrupt(std::uint32_t depth);
  void on_miscount();
  ProcessorSlot& slot() const { return slot_; }

 private:
  std::uint64_t seed(std::uint64_t use) const {
    return classifier::mix(plan_.seed) + (std::uint64_t{plan_.first_cpu + processor_} << 8) + use;
  }
  bool same_orders() const { return slot_.orders.load(std::memory_order_relaxed) == orders_; }
  void set_busy(bool busy);
  void sleep_for_orders();
  void sleep_for_duty(Duty duty);
  Duration shortest_rest() const;
  void make_room();

  void work();
  void work_paced(const Load& load);
  std::uint32_t read_round(std::uint32_t most_sections);
  bool do_chores();
  void charge_slow_paths();
  template <class Wait>
  void hold_section(Wait wait);
  void read_in_handler(std::uint32_t depth, const std::function<void()>& meanwhile);

  const Worker& worker_;
  const Board& board_;
  const Plan& plan_;
  std::uint32_t processor_;
  ProcessorSlot& slot_;
  std::unique_ptr<TrackedThread> thread_;
  Lookups lookups_;
  std::vector<Lookups> handler_lookups_;  // by depth; the last is for miscounts
  std::optional<Replacer> replacer_;
  std::atomic<bool> online_ = true;  // read by this thread's handlers
  bool busy_ = false;
  int core_ = kAnyCore;
  std::uint32_t orders_ = 0;
  std::uint32_t phase_ = 0;
  std::uint32_t rounds_ = 0;
  bool has_chores_ = false;
  std::size_t frees_waiting_ = 0;
  Schedule replacements_;
  Schedule long_sections_;
};

thread_local Reader* current_reader = nullptr;

std::uint32_t largest(const Plan& plan, std::uint32_t Load::*key) {
  std::uint32_t most = 0;
  for (const Load& load : std::span(plan.loads).first(plan.phases)) most = std::max(most, load.*key);
  return most;
}

Reader::Reader(const Worker& worker, Tracker& tracker, std::uint32_t processor)
    : worker_(worker),
      board_(worker.board()),
      plan_(worker.plan()),
      processor_(processor),
      slot_(board_.processors()[processor]),
      thread_(tracker.attach({plan_.processor_name(processor), processor, Tracker::Role::kReader})),
      lookups_(worker.job(), slot_, worker.channel(), plan_.first_cpu + processor,
               largest(plan_, &Load::burst), seed(0), kThread) {
  const std::uint32_t handlers = largest(plan_, &Load::interrupt_depth) + 1;
  handler_lookups_.reserve(handlers);
  for (std::uint32_t depth = 0; depth < handlers; ++depth) {
    handler_lookups_.emplace_back(worker.job(), slot_, worker.channel(), plan_.first_cpu + processor,
                                  kReadsPerInterrupt, seed(2 + depth), kHandler);
  }
  lookups_.set_phase(0, 1);
  // A predecessor may have been killed in any state.
  slot_.awake = false;
  slot_.in_section = false;
  slot_.handler_depth = 0;
  slot_.interrupts_done = slot_.interrupts_sent.load();
}

// `awake` covers all the time for which the tracker may think the thread busy.
void Reader::set_busy(bool busy) {
  if (busy == busy_) return;
  busy_ = busy;
  if (busy) {
    slot_.awake.store(true, std::memory_order_relaxed);
    thread_->busy();
  } else {
    thread_->idle();
    slot_.awake.store(false, std::memory_order_relaxed);
  }
}

void Reader::sleep_for_orders() {
  slot_.orders_done = orders_;
  while (same_orders()) wait_on(slot_.orders, orders_);
}

void Reader::sleep_for_duty(Duty duty) {
  slot_.duty_began = Clock::now();
  for (orders_ = slot_.orders; slot_.duty == duty; orders_ = slot_.orders) sleep_for_orders();
}

Duration Reader::shortest_rest() const {
  const auto cores = static_cast<double>(plan_.reader_cores.get().size());
  return std::max(kShortestRest, to_duration(plan_.loads[phase_].busy / cores / kMostWakesPerCore));
}

// Thousands of readers wait here at once, so each must poll slowly.
void Reader::make_room() {
  for (Duration nap = shortest_rest() / 4; !lookups_.has_room(); nap = std::min(2 * nap, shortest_rest())) {
    set_busy(false);
    wait_on(slot_.orders, slot_.orders, Clock::now() + nap);
  }
}

template <class Wait>
void Reader::hold_section(Wait wait) {
  make_room();
  set_busy(true);
  lookups_.set_role(kThread);
  lookups_.draw();
  thread_->begin_section();
  lookups_.look_up();
  wait();
  lookups_.verify();
  thread_->end_section();
  add_own(slot_.reads[0], lookups_.burst());
}

void Reader::run() {
  for (orders_ = slot_.orders; board_.control().stage != kExiting; orders_ = slot_.orders) {
    const Duty duty = slot_.duty;
    if (duty == Duty::kNone && slot_.busy) {
      work();
      continue;
    }
    set_busy(false);
    switch (duty) {
      case Duty::kNone:
        sleep_for_orders();
        continue;
      case Duty::kStall:
        hold_section([&] { sleep_for_duty(duty); });
        break;
      case Duty::kOffline:
        online_ = false;
        thread_->offline();
        sleep_for_duty(duty);
        thread_->online();
        online_ = true;
        break;
      case Duty::kRest:
        sleep_for_duty(duty);
        hold_section([] {});
        set_busy(false);
        break;
    }
    slot_.duty_began = Time{};
  }
  set_busy(false);
  if (replacer_) thread_->drain();
}

void Reader::work() {
  phase_ = slot_.phase;
  const Load& load = plan_.loads[phase_];
  if (const int core = slot_.core; core != core_) {
    set_busy(false);
    core_ = core;
    run_on(core == kAnyCore ? plan_.reader_cores.get() : std::span(&core_, 1));
  }
  lookups_.set_phase(phase_, load.burst);
  replacements_ = board_.reader_replacements(phase_);
  long_sections_ = board_.schedule(phase_, load.long_sections_per_second);
  has_chores_ = replacements_.next() != kNever || long_sections_.next() != kNever;
  if (load.reads_per_second) work_paced(load);
  while (same_orders()) read_round(kReadsPerRound);
  charge_slow_paths();
}

void Reader::charge_slow_paths() {
  board_.tally(worker_.process(), phase_).tracker_ns += thread_->take_slow_path_time().count();
}

void Reader::work_paced(const Load& load) {
  const double sections_per_second = load.reads_per_second.value_or(0) / load.busy / load.burst;
  const Duration rest = shortest_rest();
  // Readers start at different points of their cycle, so that they do not all wake together.
  const double offset = std::ldexp(static_cast<double>(classifier::mix(seed(1) + orders_)), -64);
  double owed = offset;
  Time counted = Clock::now();
  for (Duration pause = to_duration(offset * seconds(rest)); same_orders();) {
    set_busy(false);
    const Time wake = Clock::now() + pause;
    while (same_orders() && Clock::now() < wake) wait_on(slot_.orders, orders_, wake);
    const Time now = Clock::now();
    const double most_owed = 2 + (kMostSecondsBehind + seconds(rest)) * sections_per_second;
    owed = std::min(owed + seconds(now - counted) * sections_per_second, most_owed);
    counted = now;
    while (owed >= 1 && same_orders()) {
      owed -= read_round(static_cast<std::uint32_t>(std::min<double>(owed, kReadsPerRound)));
    }
    while (has_chores_ && same_orders() && do_chores()) {
    }
    pause = to_duration((1 - owed) / sections_per_second);
    pause = std::max(rest, has_chores_ ? std::min(pause, kLongestRestWithChores) : pause);
  }
}

std::uint32_t Reader::read_round(std::uint32_t most_sections) {
  constexpr std::uint32_t kRoundsPerCharge = 64;
  const std::uint32_t burst = lookups_.burst();
  // The checker's stream has room for one section at a time.
  const std::uint32_t sections =
      worker_.channel() != nullptr ? 1 : std::clamp(kReadsPerRound / burst, 1U, most_sections);
  const std::uint32_t unsynchronised = board_.control().unsynchronised.load(std::memory_order_relaxed);
  make_room();
  set_busy(unsynchronised == 0);
  lookups_.set_role(unsynchronised == 0 ? kThread : kUnsynchronised);
  if (unsynchronised == 0) {
    thread_->read(lookups_, sections);
  } else {
    for (std::uint32_t section = 0; section < sections; ++section) {
      lookups_.draw();
      lookups_.run();
    }
  }
  add_own(slot_.reads[unsynchronised], std::uint64_t{sections} * burst);
  if (has_chores_) do_chores();
  if (++rounds_ % kRoundsPerCharge == 0) charge_slow_paths();
  return sections;
}

// Returns whether there was anything to do.
bool Reader::do_chores() {
  const Time now = Clock::now();
  Chores& chores = board_.chores(phase_);
  const std::uint64_t replacements =
      take_due(replacements_, chores.replacements, now, Replacer::kMostPerSection);
  if (replacements > 0) {
    if (!replacer_) replacer_.emplace(worker_, *thread_, plan_.processor_name(processor_), seed(255));
    const std::array<Time, Replacer::kMostPerSection> untimed{};
    if (!replacer_->has_room()) {
      set_busy(false);
      replacer_->wait_for_room();
    }
    set_busy(true);
    replacer_->replace(phase_, std::span(untimed).first(replacements), true);
  }
  if (replacer_ && replacements + frees_waiting_ > 0 && replacer_->has_room()) {
    frees_waiting_ = replacer_->collect(phase_);
  }
  if (take_due(long_sections_, chores.long_sections, now, 1) == 0) return replacements > 0;
  hold_section([&] {
    const Duration length = plan_.loads[phase_].long_section;
    const Time began = Clock::now();
    if (length >= kNotableSection) {
      board_.add_notice(Notice::kLongSection, plan_.processor_name(processor_), "", began, began + length);
    }
    sleep_until(began + length);
  });
  return true;
}

// Holds its answers across `meanwhile`. A handler cannot wait for the checker, so without room it reads
// nothing.
void Reader::read_in_handler(std::uint32_t depth, const std::function<void()>& meanwhile) {
  Lookups& lookups = handler_lookups_[depth];
  lookups.set_phase(slot_.phase, kReadsPerInterrupt);
  if (!lookups.has_room()) return meanwhile();
  lookups.draw();
  lookups.look_up();
  meanwhile();
  lookups.verify();
  slot_.handler_reads += kReadsPerInterrupt;
}

// The closures here are small enough for std::function to hold without allocating.
void Reader::on_interrupt(std::uint32_t depth) {
  if (!online_) return;
  ++slot_.signals;
  if (depth == 0) ++slot_.interrupts;
  thread_->interrupt([this, depth] {
    read_in_handler(depth, [this, depth] {
      if (depth + 1 < plan_.loads[slot_.phase].interrupt_depth) {
        raise(interrupt_signal(depth + 1));
      }
    });
  });
}

void Reader::on_miscount() {
  Processor& processor = *thread_->processor();
  const FaultKind kind = slot_.miscount;
  const Time began = Clock::now();
  InterruptToken token = InterruptToken::none;
  if (kind == FaultKind::kExtraInterruptEnter) token = processor.enter_interrupt();
  if (kind != FaultKind::kDropInterruptEnter) {
    token = processor.enter_interrupt();
    read_in_handler(static_cast<std::uint32_t>(handler_lookups_.size()) - 1, [] {});
  }
  if (kind != FaultKind::kDropInterruptExit) processor.exit_interrupt(token);
  if (kind == FaultKind::kExtraInterruptExit) processor.exit_interrupt(token);
  slot_.miscounted = began;
}

void on_signal(int signal) {
  Reader* const reader = current_reader;
  if (reader == nullptr) return;
  const int saved_errno = errno;
  ProcessorSlot& slot = reader->slot();
  const bool miscount = signal == miscount_signal();
  const auto depth = static_cast<std::uint32_t>(signal - interrupt_signal(0));
  ++slot.handler_depth;
  miscount ? reader->on_miscount() : reader->on_interrupt(depth);
  --slot.handler_depth;
  if (miscount || depth == 0) ++slot.interrupts_done;
  errno = saved_errno;
}

}  // namespace

void handle_interrupts() {
  struct sigaction action {};
  action.sa_handler = on_signal;
  action.sa_flags = SA_RESTART;
  // A miscount inside a trampoline would be undone by it.
  sigaddset(&action.sa_mask, miscount_signal());
  for (std::uint32_t depth = 0; depth <= kMaxInterruptDepth; ++depth) {
    sigaction(interrupt_signal(depth), &action, nullptr);
    sigaddset(&action.sa_mask, interrupt_signal(depth));
  }
}

void run_reader(const Worker& worker, Tracker& tracker, std::uint32_t processor, std::latch& ready) {
  run_on(worker.plan().reader_cores.get());
  Reader reader(worker, tracker, processor);
  current_reader = &reader;
  reader.slot().thread = gettid();
  ready.count_down();
  reader.run();
  current_reader = nullptr;
}

}  // namespace gracetree::workload
