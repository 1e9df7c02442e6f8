#include "harness/runner/reader.hpp"

#include <csignal>

#include "harness/runner/interrupts.hpp"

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

struct Taken {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
};

// Takes up to `most` of the events that have fallen due and that no other reader has taken.
Taken take_due(const Schedule& schedule, std::atomic<std::uint64_t>& taken, Time now, std::uint64_t most) {
  const std::uint64_t due = schedule.count_before(now);
  for (std::uint64_t seen = taken.load(std::memory_order_relaxed); seen < due;) {
    const std::uint64_t count = std::min(most, due - seen);
    if (taken.compare_exchange_weak(seen, seen + count, std::memory_order_relaxed)) return {seen, count};
  }
  return {};
}

std::uint32_t largest(const Plan& plan, std::uint32_t Load::*key) {
  std::uint32_t most = 0;
  for (const Load& load : std::span(plan.loads).first(plan.phases)) most = std::max(most, load.*key);
  return most;
}

std::uint64_t seed_of(const Plan& plan, std::uint32_t processor) {
  return classifier::mix(plan.seed) + (std::uint64_t{plan.first_cpu + processor} << 8);
}

}  // namespace

Reader::Reader(const Worker& worker, std::unique_ptr<TrackedThread> tracked, std::uint32_t processor)
    : tracked_(std::move(tracked)),
      slot_(worker.board().processors()[processor]),
      lookups_(worker.job(), slot_, worker.channel(), worker.plan().first_cpu + processor,
               largest(worker.plan(), &Load::burst), seed_of(worker.plan(), processor), kThread),
      worker_(worker),
      board_(worker.board()),
      plan_(worker.plan()),
      processor_(processor) {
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
    tracked_->busy();
  } else {
    tracked_->idle();
    slot_.awake.store(false, std::memory_order_relaxed);
  }
}

std::uint64_t Reader::seed(std::uint64_t use) const { return seed_of(plan_, processor_) + use; }

void Reader::set_online(bool online) {
  if (online == online_) return;
  if (online) tracked_->online();
  online_ = online;
  if (!online) tracked_->offline();
}

void Reader::enter_phase() {
  phase_ = slot_.phase;
  lookups_.set_phase(phase_, load().burst);
  replacements_ = board_.reader_replacements(phase_);
  long_sections_ = board_.schedule(phase_, load().long_sections_per_second);
  has_chores_ = replacements_.next() != kNever || long_sections_.next() != kNever;
}

void Reader::pass_safe_point() {
  if (!busy_) return;
  tracked_->begin_section();
  tracked_->end_section();
}

Duration Reader::shortest_rest() const {
  const auto cores = static_cast<double>(plan_.reader_cores.get().size());
  return std::max(kShortestRest,
                  to_duration(load().busy / cores / plan_.processors_per_thread / kMostWakesPerCore));
}

// Thousands of readers wait here at once, so each must poll slowly.
void Reader::make_room() {
  for (Duration nap = shortest_rest() / 4; !lookups_.has_room(); nap = std::min(2 * nap, shortest_rest())) {
    set_busy(false);
    wait_on(slot_.orders, slot_.orders, Clock::now() + nap);
  }
}

void Reader::charge_slow_paths() {
  Tally& tally = board_.tally(worker_.process(), phase_);
  tally.tracker_ns += tracked_->take_slow_path_time().count();
  const Duration held = tracked_->time_held();
  tally.held_ns += (held - std::exchange(held_, held)).count();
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
    tracked_->read(lookups_, sections);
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

bool Reader::do_chores() {
  const Time now = Clock::now();
  Chores& chores = board_.chores(phase_);
  const auto [first, replacements] =
      take_due(replacements_, chores.replacements, now, Replacer::kMostPerSection);
  if (RemoteWrites* const remote = worker_.remote_writes()) {
    for (std::uint64_t index = first; index < first + replacements; ++index) remote->submit(phase_, index);
  } else if (replacements > 0) {
    if (!replacer_) replacer_.emplace(worker_, *tracked_, plan_.processor_name(processor_), seed(255));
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
  if (take_due(long_sections_, chores.long_sections, now, 1).count == 0) return replacements > 0;
  hold_long_section();
  return true;
}

// The thread sleeps, so its other busy processors are held as long.
void Reader::hold_long_section() {
  make_room();
  open_section();
  const Time began = Clock::now();
  const Time until = began + load().long_section;
  if (until - began >= kNotableSection) {
    std::uint32_t mate = plan_.first_of_thread(processor_);
    for (const ProcessorSlot& slot : board_.thread_mates(processor_)) {
      if (slot.awake) board_.add_notice(Notice::kLongSection, plan_.processor_name(mate), "", began, until);
      ++mate;
    }
  }
  sleep_until(until);
  close_section();
}

void Reader::drain() {
  if (replacer_) tracked_->drain();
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
  tracked_->interrupt([this, depth] {
    read_in_handler(depth, [this, depth] {
      if (depth + 1 < plan_.loads[slot_.phase].interrupt_depth) {
        raise(interrupt_signal(depth + 1));
      }
    });
  });
}

void Reader::on_miscount() {
  Processor& processor = *tracked_->processor();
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

Pacer::Pacer(const Reader& reader, std::uint64_t seed)
    : sections_per_second_(reader.load().reads_per_second.value_or(0) / reader.load().busy /
                           reader.load().burst),
      shortest_(reader.shortest_rest()),
      has_chores_(reader.has_chores()),
      owed_(std::ldexp(static_cast<double>(classifier::mix(seed)), -64)),
      wake_(counted_ + to_duration(owed_ * seconds(shortest_))) {}

void Pacer::wake_up() {
  const Time now = Clock::now();
  const double most_owed = 2 + (kMostSecondsBehind + seconds(shortest_)) * sections_per_second_;
  owed_ = std::min(owed_ + seconds(now - counted_) * sections_per_second_, most_owed);
  counted_ = now;
}

void Pacer::rest() {
  const Duration pause = to_duration((1 - owed_) / sections_per_second_);
  wake_ = Clock::now() + std::max(shortest_, has_chores_ ? std::min(pause, kLongestRestWithChores) : pause);
}

}  // namespace gracetree::workload
