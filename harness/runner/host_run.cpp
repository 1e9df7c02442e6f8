#include "harness/runner/host_run.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "harness/runner/final_counts.hpp"
#include "harness/runner/kernel_counts.hpp"
#include "harness/runner/machine_limits.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTickPeriod = 2ms;
constexpr Duration kHealthPeriod = 20ms;
constexpr Duration kReplicaPeriod = 50ms;  // for both of those, since a host of a cluster may have one core
constexpr Duration kMemoryPeriod = 500ms;
constexpr Duration kAuditPeriod = 100ms;
constexpr Duration kPairedPeriod = 26ms;
constexpr Duration kLongestStart = 300s;
constexpr Duration kLongestStop = 60s;
constexpr Duration kLongestDrain = 30s;

const TrackerType& runnable_tracker(const Workload& workload, const RunOptions& options) {
  require_runnable(workload, options);
  return find_tracker(options.tracker);
}

// The launcher does none of the tracker's work, but hears its reports, since no fault hits it.
Domain listen_to_domain(const Board& board, bool native) {
  Options options{.create = false, .housekeeping = false, .runs_frees = false, .log_reports = false};
  if (native) {
    options.on_report = [&board](const gracetree::Report& report) {
      const bool stuck = report.kind == ReportKind::stuck_free;
      board.add_notice(stuck ? "stuck-free" : to_string(report.kind), report.name, to_string(report),
                       Clock::now());
    };
  }
  return Domain::open(board.plan().domain.str(), options);
}

}  // namespace

HostRun::HostRun(const Workload& workload, const TableSource& table, const HostOptions& options)
    : workload_(workload),
      tracker_(runnable_tracker(workload, options)),
      rules_(table.spec().rules),
      cores_(plan_cores(workload.machine, options.check, allowed_cores())),
      own_session_(options.replica || options.check == CheckLevel::kInline
                       ? nullptr
                       : start_checker(workload, rules_, cores_.checker)),
      session_(options.replica ? options.session : own_session_.get()),
      board_(make_plan(workload, options, cores_, session_), options.board_file),
      domain_(listen_to_domain(board_, tracker_.traits.native)),
      crew_(board_, session_),
      roster_(board_),
      audit_(board_),
      faults_(board_, crew_, audit_, timeline_),
      meter_(board_, crew_) {
  table.describe_in(domain_);
}

HostRun::~HostRun() = default;

bool HostRun::wait_for(Duration limit, const std::function<bool()>& done) {
  const Time deadline = Clock::now() + limit;
  while (!done()) {
    if (Clock::now() > deadline || !run_until(Clock::now() + kTickPeriod)) return false;
  }
  return true;
}

bool HostRun::run_until(Time time) {
  while (!failed_) {
    const Time step = std::min(time, Clock::now() + (board_.plan().replica ? kReplicaPeriod : kHealthPeriod));
    timeline_.run_until(step);
    if (const auto casualty = crew_.find_casualty()) {
      problems_.push_back(*casualty);
      failed_ = true;
    }
    if (step == time) break;
  }
  return !failed_;
}

void HostRun::set_stage(Stage stage) {
  board_.control().stage = stage;
  wake_all(board_.control().stage);
}

void HostRun::start() {
  const Plan& plan = board_.plan();
  run_on(cores_.housekeepers);
  for (ProcessorSlot& slot : board_.processors()) slot.core = kAnyCore;
  const std::uint32_t workers = plan.one_process ? 1 : plan.watcher();
  if (tracker_.traits.native) crew_.start(plan.watcher());
  for (std::uint32_t process = 0; process < workers; ++process) {
    crew_.start(process);
    // Processes register in turn, so that a thread's processors are neighbours in the tracker.
    if (plan.processors_per_thread > 1)
      wait_for(kLongestStart, [&] { return board_.processes()[process].ready != 0; });
  }
  const auto processes = board_.processes().first(plan.watcher());
  if (!wait_for(kLongestStart, [&] {
        return std::ranges::all_of(processes, [](const ProcessSlot& slot) { return slot.ready != 0; });
      })) {
    throw std::runtime_error(failed_ ? problems_.back() : "the reader and writer processes did not start");
  }
}

void HostRun::begin(Time start) {
  board_.control().start = start;
  set_stage(kRunning);
  loading_ = true;
  const std::uint32_t first = board_.phase_at(Clock::now());
  // A host that comes back does not make up for the time that it was down.
  board_.chores(first).replacements = board_.reader_replacements(first).count_before(Clock::now());
  roster_.enter_phase(first);
  timeline_.at(start, [this, first] {
    meter_.turn_to(first);
    plan_churn(first);
    timeline_.repeat(board_.plan().replica ? kReplicaPeriod : kTickPeriod, [this] {
      if (loading_) tick();
      return !loading_;
    });
  });
  const std::uint32_t phases = board_.plan().phases;
  for (std::uint32_t phase = first + 1; phase < phases; ++phase) {
    timeline_.at(board_.phase_begin(phase), [this, phase] { enter_phase(phase); });
  }
  timeline_.at(board_.phase_begin(phases), [this] { meter_.turn_to(std::nullopt); });
  for (const Fault& fault : workload_.faults) {
    timeline_.at(start + fault.at, [this, fault] {
      if (loading_) inject(fault);
    });
  }
  timeline_.repeat(kMemoryPeriod, [this] {
    sample_memory();
    return !loading_;
  });
  if (board_.plan().paired) {
    timeline_.repeat(kPairedPeriod, [this] {
      meter_.switch_mode();
      return !loading_ && board_.control().unsynchronised == 0;
    });
  }
  interrupts_.emplace(board_);
  auditor_ = std::jthread([this](const std::stop_token& stop) { audit_in_background(stop); });
}

void HostRun::enter_phase(std::uint32_t phase) {
  if (!loading_) return;
  meter_.turn_to(phase);
  roster_.enter_phase(phase);
  plan_churn(phase);
}

void HostRun::plan_churn(std::uint32_t phase) {
  const Schedule swaps = board_.schedule(phase, board_.plan().loads[phase].idle_churn);
  if (swaps.next() == kNever) return;
  const Time end = board_.phase_begin(phase + 1);
  timeline_.repeat(500us, [this, end, schedule = std::make_shared<Schedule>(swaps)] {
    const Time now = Clock::now();
    if (now >= end || !loading_) return true;
    schedule->skip_to(now - 100ms);
    for (; schedule->due(now) && Clock::now() < now + kTickPeriod; schedule->advance()) roster_.swap_one();
    return false;
  });
}

void HostRun::tick() {
  const std::uint64_t retired = tracker_.traits.frees_in_domain
                                    ? domain_.counters().retired_bytes
                                    : std::max<std::int64_t>(0, board_.control().retired_bytes);
  const bool calm = faults_.calm() && !board_.plan().loads[board_.phase_at(Clock::now())].overload;
  meter_.tick(retired, calm && (was_calm_ || faults_.faults().empty()));
  was_calm_ = calm;
}

void HostRun::audit_in_background(const std::stop_token& stop) {
  const Plan& plan = board_.plan();
  std::uint32_t closed = plan.phases;
  while (!stop.stop_requested()) {
    const std::uint32_t phase = board_.phase_at(Clock::now());
    audit_.open_stretches(plan.loads[phase].interrupts_per_second > 0);
    // The next phase may disturb any idle processor, so sample them all shortly before it.
    const std::uint32_t soon = board_.phase_at(Clock::now() + 3 * kAuditPeriod);
    if (soon != phase && std::exchange(closed, phase) != phase) {
      const Load& now = plan.loads[phase];
      const Load& next = plan.loads[soon];
      const bool disturbs = next.busy > now.busy || next.idle_layout != now.idle_layout ||
                            next.idle_churn > now.idle_churn || next.interrupts_per_second > 0;
      if (disturbs) audit_.sample(0, plan.processors);
    }
    sleep_until(Clock::now() + kAuditPeriod);
  }
}

void HostRun::sample_memory() {
  std::uint64_t bytes = board_.resident_bytes() + crew_.private_memory() + private_memory(getpid());
  if (session_) bytes += private_memory(session_->checker_pid());
  for (const SegmentInfo& segment : Domain::list()) {
    if (segment.name == board_.plan().domain.str()) bytes += segment.resident_bytes;
  }
  peak_memory_ = std::max(peak_memory_, bytes);
}

void HostRun::stop_load() {
  if (!loading_) return;
  meter_.turn_to(std::nullopt);
  interrupts_.reset();
  const bool calm = faults_.calm();
  const auto writers = board_.processes().subspan(board_.plan().reader_processes, board_.plan().writers);
  faults_.heal_all();
  loading_ = false;
  if (!wait_for(kLongestStop, [&] { return !faults_.active(); }) && !failed_) {
    problems_.emplace_back("a fault could not be ended");
  }
  set_stage(kDraining);
  // Readers carry on until writers have seen their last frees through, so that those are timed under load.
  const auto done_writing = [&] {
    return std::ranges::all_of(writers, [](const ProcessSlot& slot) { return slot.done_writing.load(); });
  };
  wait_for(2s, done_writing);
  roster_.rest_all();
  const bool rested = wait_for(kLongestStop, [&] {
    return done_writing() && std::ranges::all_of(board_.processors(), &ProcessorSlot::settled);
  });
  if (!rested && !failed_) problems_.emplace_back("readers or writers did not come to rest");
  meter_.tick(0, calm);
  sample_memory();
}

HostResult HostRun::result_so_far() {
  meter_.turn_to(std::nullopt);
  auditor_ = {};
  audit_.sample(0, board_.plan().processors);
  HostResult result{.idle_wakeups = audit_.wakeups(),
                    .idle_seconds_watched = audit_.watched_seconds(),
                    .peak_memory_bytes = peak_memory_,
                    .faults = faults_.faults(),
                    .problems = problems_};
  meter_.read_into(result);
  result.problems.insert(result.problems.end(), faults_.problems().begin(), faults_.problems().end());
  if (!audit_.woken().empty()) {
    result.problems.push_back(fmt::format("woken while left alone: {}", fmt::join(audit_.woken(), ", ")));
  }
  if (tracker_.traits.native) read_notices(result);
  return result;
}

HostResult HostRun::kill_all() {
  interrupts_.reset();
  faults_.excuse_due_reports("");
  HostResult result = result_so_far();
  crew_.kill_all();
  failed_ = true;  // The remaining steps of a fault must not run: their victims are gone.
  return result;
}

void HostRun::read_notices(HostResult& result) const {
  result.causes = faults_.causes();
  for (const Notice& notice : board_.notices()) {
    if (!notice.complete) continue;
    const double at_s = board_.seconds_at(notice.at);
    if (notice.kind.str() != Notice::kLongSection) {
      result.reports.push_back({notice.kind.str(), notice.name.str(), at_s, notice.detail.str()});
      continue;
    }
    const double until_s = board_.seconds_at(notice.until);
    // A kill may have cut the section short.
    const bool due =
        until_s - at_s >= kReportDeadlineSeconds && !faults_.killed_around(notice.name.str(), at_s);
    result.causes.push_back({"stall", notice.name.str(), at_s, until_s, due});
  }
  if (board_.notices_overflowed()) result.problems.emplace_back("the tracker made too many reports to keep");
}

HostResult HostRun::finish() {
  stop_load();
  const bool native = tracker_.traits.native;
  if (native && !failed_) {
    if (!board_.plan().replica) settle_table(domain_);
    if (!board_.plan().replica && domain_.barrier(kLongestDrain) != Status::ok) {
      problems_.emplace_back("the last frees did not run");
    }
    const auto all_heard = [&] {
      HostResult heard;
      read_notices(heard);
      return judge_reports(heard.causes, heard.reports).empty();
    };
    while (Clock::now() < faults_.reports_due_by() && !all_heard() &&
           run_until(Clock::now() + kAuditPeriod)) {
    }
  }
  HostResult result = result_so_far();

  if (failed_) crew_.kill_all();
  set_stage(kExiting);
  for (ProcessorSlot& slot : board_.processors()) slot.wake();
  for (const std::string& problem : crew_.await_exits()) result.problems.push_back(problem);
  // Other trackers run their last frees as their threads exit.
  HostResult last;
  meter_.read_into(last);
  result.phases = std::move(last.phases);
  // With a process lost, what is missing from these counts would say nothing more.
  if (failed_ || board_.plan().replica) return result;
  audit_heap(domain_, rules_, result);
  if (session_ != nullptr) {
    take_verdict(*session_, domain_, board_.plan(), result);
  } else {
    count_frees(board_, crew_.counting_threads_killed(), result);
  }
  return result;
}

}  // namespace gracetree::workload
