#include "harness/runner/fault_injector.hpp"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "harness/runner/interrupts.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollPeriod = 1ms;
constexpr Duration kLongestHoldWait = 10s;
constexpr double kOpenEnded = std::numeric_limits<double>::max();

void assign(ProcessorSlot& slot, Duty duty) {
  slot.duty = duty;
  slot.wake();
}

}  // namespace

FaultInjector::FaultInjector(const Board& board, WorkerProcesses& crew, IdleAudit& audit, Timeline& timeline)
    : board_(board),
      crew_(crew),
      audit_(audit),
      timeline_(timeline),
      random_(~board.plan().seed),
      process_hit_(board.plan().processes()) {}

bool FaultInjector::calm() const { return !active() && Clock::now() >= last_ended_ + kRecovery; }

Time FaultInjector::reports_due_by() const {
  double latest_s = 0;
  for (const Cause& cause : causes_) {
    if (cause.due) latest_s = std::max(latest_s, cause.from_s + kReportDeadlineSeconds);
  }
  return board_.phase_begin(0) + std::chrono::ceil<Duration>(std::chrono::duration<double>(latest_s));
}

bool FaultInjector::killed_around(const std::string& name, double at_s) const {
  return std::ranges::any_of(causes_, [&](const Cause& cause) {
    return cause.kind == "crash" && cause.name == name &&
           std::abs(cause.from_s - at_s) < kReportDeadlineSeconds;
  });
}

void FaultInjector::when(std::function<bool()> ready, Timeline::Action action) {
  timeline_.repeat(kPollPeriod, [ready = std::move(ready), action = std::move(action)] {
    if (!ready()) return false;
    action();
    return true;
  });
}

void FaultInjector::finish(const Hit& hit) {
  --active_;
  last_ended_ = Clock::now();
  faults_[hit.report].until_s = board_.seconds_at(last_ended_);
  if (!hits_processors(hit.fault.kind)) process_hit_[hit.victim] = false;
}

Cause& FaultInjector::add_cause(const char* kind, std::string name, Time from, bool due) {
  return causes_.emplace_back(Cause{kind, std::move(name), board_.seconds_at(from), kOpenEnded, due});
}

// A stall that ends before its deadline need not have been noticed.
void FaultInjector::end_cause(Cause& cause) {
  cause.until_s = board_.seconds_at(Clock::now());
  cause.due = cause.due && cause.until_s >= cause.from_s + kReportDeadlineSeconds;
}

bool FaultInjector::free_processor(std::uint32_t processor) const {
  const std::uint32_t process = board_.plan().process_of(processor);
  const ProcessorSlot& slot = board_.processors()[processor];
  const bool up = crew_.running(board_.plan().one_process ? 0 : process) && !process_hit_[process];
  return up && slot.duty == Duty::kNone && slot.duty_began.load() == Time{};
}

std::vector<std::uint32_t> FaultInjector::choose_processors(const Fault& fault) {
  const bool indexed = fault.target == FaultTarget::kIndex;
  std::vector<std::uint32_t> chosen(indexed ? fault.count : board_.plan().processors);
  std::iota(chosen.begin(), chosen.end(), fault.index);
  if (!indexed) {
    std::shuffle(chosen.begin(), chosen.end(), random_);
    // Busy processors first, since only they are in sections and own frees; the spared last.
    std::ranges::stable_sort(chosen, {}, [&](std::uint32_t processor) {
      const ProcessorSlot& slot = board_.processors()[processor];
      return slot.spared ? 2 : static_cast<int>(!slot.busy && !is_miscount(fault.kind));
    });
  }
  std::erase_if(chosen, [&](std::uint32_t processor) { return !free_processor(processor); });
  return chosen;
}

std::vector<std::uint32_t> FaultInjector::choose_processes(const Fault& fault) {
  const Plan& plan = board_.plan();
  std::uint32_t first = 0;
  std::uint32_t end = plan.watcher();
  if (fault.target == FaultTarget::kReader) end = plan.reader_processes;
  if (fault.target == FaultTarget::kWriter) first = plan.reader_processes;
  if (fault.target == FaultTarget::kTracker) end = plan.processes();
  if (fault.target == FaultTarget::kIndex)
    std::tie(first, end) = std::pair(fault.index, fault.index + fault.count);
  std::vector<std::uint32_t> chosen(end - first);
  std::iota(chosen.begin(), chosen.end(), first);
  std::shuffle(chosen.begin(), chosen.end(), random_);
  std::erase_if(chosen,
                [&](std::uint32_t process) { return !crew_.running(process) || process_hit_[process]; });
  if (fault.target == FaultTarget::kTracker) {
    std::vector<Duration> work(plan.processes());
    for (const std::uint32_t process : chosen) work[process] = crew_.housekeeping_time(process);
    std::ranges::stable_sort(chosen, std::greater{}, [&](std::uint32_t process) { return work[process]; });
  }
  return chosen;
}

void FaultInjector::inject(const Fault& fault) {
  const bool processors = hits_processors(fault.kind);
  std::vector<std::uint32_t> victims = processors ? choose_processors(fault) : choose_processes(fault);
  victims.resize(std::min<std::size_t>(victims.size(), fault.count));
  const Time now = Clock::now();
  faults_.push_back({.kind = fault.kind, .at_s = board_.seconds_at(now), .until_s = board_.seconds_at(now)});
  for (const std::uint32_t victim : victims) {
    ++active_;
    faults_.back().victims.push_back(processors ? board_.plan().processor_name(victim)
                                                : board_.plan().process_name(victim));
    const Hit hit{.fault = fault, .report = faults_.size() - 1, .victim = victim, .began = now};
    if (processors) audit_.sample(victim, 1);
    if (!processors) {
      hit_process(hit);
    } else if (fault.kind == FaultKind::kStallReader) {
      stall(hit);
    } else if (fault.kind == FaultKind::kOffline) {
      take_offline(hit);
    } else {
      miscount(hit);
    }
  }
}

void FaultInjector::stall(const Hit& hit) {
  ProcessorSlot& slot = board_.processors()[hit.victim];
  assign(slot, Duty::kStall);
  when([=, this, &slot] { return slot.duty_began.load() != Time{} || over(hit); },
       [=, this, &slot] {
         const Time began = slot.duty_began;
         const bool stalled = began != Time{};
         Cause& cause = add_cause("stall", board_.plan().processor_name(hit.victim),
                                  stalled ? began : hit.began, stalled);
         when([=, this] { return over(hit); },
              [=, this, &slot, &cause] {
                end_cause(cause);
                assign(slot, Duty::kNone);
                finish(hit);
              });
       });
}

void FaultInjector::take_offline(const Hit& hit) {
  ProcessorSlot& slot = board_.processors()[hit.victim];
  assign(slot, Duty::kOffline);
  when([=, this] { return over(hit); },
       [=, this, &slot] {
         audit_.sample(hit.victim, 1);
         assign(slot, Duty::kNone);
         finish(hit);
       });
}

// The victim rests until the fault ends, since a safe point would repair the count at once.
void FaultInjector::miscount(const Hit& hit) {
  ProcessorSlot& slot = board_.processors()[hit.victim];
  slot.miscount = hit.fault.kind;
  slot.miscounted = Time{};
  assign(slot, Duty::kRest);
  const auto repair = [=, this, &slot] {
    assign(slot, Duty::kNone);
    finish(hit);
  };
  const auto observe = [=, this, &slot] {
    const Time miscounted = slot.miscounted;
    if (miscounted == Time{}) return repair();
    const std::string name = board_.plan().processor_name(hit.victim);
    Cause& nesting = add_cause("nesting", name, miscounted, true);
    // From outside, an entry with no exit looks like a handler that has stalled.
    const bool held =
        hit.fault.kind == FaultKind::kDropInterruptExit || hit.fault.kind == FaultKind::kExtraInterruptEnter;
    Cause* const stall = held ? &add_cause("stall", name, miscounted, false) : nullptr;
    when([=, this] { return over(hit); },
         [=, this, &nesting] {
           nesting.until_s =
               std::max(board_.seconds_at(Clock::now()), nesting.from_s + kReportDeadlineSeconds);
           if (stall != nullptr) end_cause(*stall);
           repair();
         });
  };
  when([=, this, &slot] { return healing_ || (slot.thread != 0 && slot.duty_began.load() != Time{}); },
       [=, this, &slot] {
         const pid_t thread = slot.thread;
         if (healing_ || !send_signal(board_, hit.victim, miscount_signal())) return repair();
         when([&slot, thread] { return slot.miscounted.load() != Time{} || slot.thread != thread; }, observe);
       });
}

ProcessorSlot* FaultInjector::hold_a_reader(std::uint32_t process) {
  ProcessorSlot* best = nullptr;
  const auto merit = [](const ProcessorSlot& slot) { return slot.busy ? 2 : static_cast<int>(!slot.spared); };
  for (ProcessorSlot& slot : board_.processors_of(process)) {
    if (slot.duty != Duty::kNone || slot.duty_began.load() != Time{}) continue;
    if (best == nullptr || merit(slot) > merit(*best)) best = &slot;
  }
  if (best != nullptr) assign(*best, Duty::kStall);
  return best;
}

void FaultInjector::hit_process(const Hit& hit) {
  process_hit_[hit.victim] = true;
  const auto count = static_cast<std::uint32_t>(board_.processors_of(hit.victim).size());
  audit_.sample(board_.plan().first_processor(hit.victim), count);
  ProcessorSlot* const held = hold_a_reader(hit.victim);
  const auto holding = [held] { return held == nullptr || held->duty_began.load() != Time{}; };
  when([=] { return holding() || Clock::now() > hit.began + kLongestHoldWait; },
       [=, this] {
         if (!holding()) problems_.push_back(board_.plan().process_name(hit.victim) + " stopped responding");
         Hit landed = hit;
         landed.began = Clock::now();
         hit.fault.kind == FaultKind::kPauseProcess ? pause(landed, held) : kill(landed, held);
       });
}

std::vector<Cause*> FaultInjector::stop_process(std::uint32_t process, const ProcessorSlot* held) {
  const Plan& plan = board_.plan();
  const Time began = Clock::now();
  crew_.pause(process);
  // Writers are processors too. A thread can also be stopped while it runs a free.
  std::vector<Cause*> causes = {&add_cause("stall", plan.process_name(process), began, false),
                                &add_cause("stuck-free", plan.process_name(process), began, false)};
  std::uint32_t processor = plan.first_processor(process);
  for (const ProcessorSlot& slot : board_.processors_of(process)) {
    // One that was stalled already may have been named already.
    const bool due = slot.in_section && (&slot == held || slot.duty_began.load() == Time{});
    if (slot.awake || slot.handler_depth > 0) {
      causes.push_back(&add_cause("stall", plan.processor_name(processor), began, due));
    }
    ++processor;
  }
  return causes;
}

void FaultInjector::pause(const Hit& hit, ProcessorSlot* held) {
  const std::vector<Cause*> causes = stop_process(hit.victim, held);
  when([=, this] { return over(hit); },
       [=, this] {
         for (Cause* cause : causes) end_cause(*cause);
         if (held != nullptr) assign(*held, Duty::kNone);
         crew_.resume(hit.victim);
         finish(hit);
       });
}

void FaultInjector::pause_host() {
  audit_.sample(0, board_.plan().processors);
  for (std::uint32_t process = 0; process < board_.plan().processes(); ++process) {
    if (!crew_.running(process) || process_hit_[process]) continue;
    paused_with_host_.push_back(process);
    std::ranges::copy(stop_process(process, nullptr), std::back_inserter(host_causes_));
  }
  excuse_due_reports("");
}

void FaultInjector::resume_host() {
  for (Cause* cause : std::exchange(host_causes_, {})) end_cause(*cause);
  for (const std::uint32_t process : std::exchange(paused_with_host_, {})) crew_.resume(process);
}

void FaultInjector::excuse_due_reports(const std::string& prefix) {
  const double now_s = board_.seconds_at(Clock::now());
  for (Cause& cause : causes_) {
    const bool pending = cause.due && now_s < cause.from_s + kReportDeadlineSeconds;
    // An earlier crash can still be reported by the processes that are left.
    if (pending && cause.name.starts_with(prefix) && (prefix.empty() || cause.kind != "crash"))
      cause.due = false;
  }
}

void FaultInjector::kill(const Hit& hit, ProcessorSlot* held) {
  const Plan& plan = board_.plan();
  crew_.kill(hit.victim);
  excuse_due_reports(plan.process_name(hit.victim) + '/');
  std::vector<Cause*> causes = {&add_cause("crash", plan.process_name(hit.victim), hit.began, false)};
  std::uint32_t processor = plan.first_processor(hit.victim);
  for (const ProcessorSlot& slot : board_.processors_of(hit.victim)) {
    causes.push_back(&add_cause("crash", plan.processor_name(processor++), hit.began, &slot == held));
  }
  const auto restart = [=, this] {
    // The death of an idle processor holds nothing up, so it may be found late.
    for (Cause* cause : causes) cause->until_s = board_.seconds_at(Clock::now() + kRecovery);
    crew_.start(hit.victim);
    when([=, this] { return crew_.running(hit.victim); }, [=, this] { finish(hit); });
  };
  when([=, this] { return crew_.reap(hit.victim); },
       [=, this] {
         if (held != nullptr) held->duty = Duty::kNone;
         for (ProcessorSlot& slot : board_.processors_of(hit.victim)) slot.duty_began = Time{};
         when([=, this] { return over(hit); }, restart);
       });
}

}  // namespace gracetree::workload
