#include "harness/fleet/readers.hpp"

#include "harness/runner/machine_limits.hpp"

namespace gracetree::fleet {
namespace {

constexpr auto kPollPeriod = std::chrono::milliseconds(50);

bool has_mistakes(const workload::ProcessorSlot& slot) { return slot.violations + slot.wrong_answers != 0; }

// Hosts that share a machine each pin their readers, so each needs cores of its own to choose from.
void keep_to_share_of_cores(std::uint32_t host, std::uint32_t hosts) {
  const std::vector<int> cores = workload::allowed_cores();
  const std::size_t first = host * cores.size() / hosts;
  const std::size_t end = std::max(first + 1, (host + 1) * cores.size() / hosts);
  workload::run_on(std::span(cores).subspan(first, end - first));
}

}  // namespace

Readers::Readers(const Launch& launch, const workload::TableSource& table, const cluster::Member& member,
                 std::uint32_t host, const std::string& remote_writes)
    : thread_([this](const std::stop_token& stop) { serve(stop); }) {
  const workload::Workload whole = launch.workload();
  workload::Workload share = host_share(whole, host);
  if (launch.shares_machine && whole.machine.hosts > 1) share.machine.housekeeping_cores = 0;
  workload::HostOptions options;
  options.check = launch.check;
  options.domain = member.domain;
  options.host = member.name;
  options.first_cpu = workload::share_begin(whole.machine.processors, whole.machine.hosts, host);
  options.replica = true;
  options.remote_writes = remote_writes;

  const auto make = std::make_shared<std::packaged_task<void()>>([&] {
    if (launch.shares_machine) keep_to_share_of_cores(host, whole.machine.hosts);
    if (launch.check == workload::CheckLevel::kEveryRead) {
      session_ = start_checker(share, table.spec().rules, workload::allowed_cores());
    }
    options.session = session_.get();
    run_ = std::make_unique<workload::HostRun>(share, table, options);
  });
  std::future<void> made = make->get_future();
  enqueue([make] { (*make)(); });
  made.get();
}

workload::HostResult Readers::with_verdict(workload::HostResult result, bool settled) {
  if (!session_) return result;
  const check::Verdict verdict = session_->finish();
  result.reads = verdict.reads;
  result.violations = std::max(result.violations, verdict.violations);
  result.wrong_answers = std::max(result.wrong_answers, verdict.wrong_answers);
  result.frees_repeated = verdict.repeated;
  result.frees_lost = settled ? verdict.lost : 0;
  if (result.violations + result.wrong_answers + result.frees_repeated + result.frees_lost == 0)
    return result;
  for (const std::string& finding : verdict.findings) result.problems.push_back("checker: " + finding);
  return result;
}

std::future<workload::HostResult> Readers::finish() {
  return later([this](workload::HostRun& run) { return with_verdict(run.finish(), true); });
}

std::future<workload::HostResult> Readers::kill() {
  return later([this](workload::HostRun& run) { return with_verdict(run.kill_all(), false); });
}

void Readers::enqueue(std::function<void()> step) {
  const std::lock_guard lock(mutex_);
  steps_.push_back(std::move(step));
}

void Readers::serve(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    std::deque<std::function<void()>> steps;
    {
      const std::lock_guard lock(mutex_);
      steps.swap(steps_);
    }
    for (const auto& step : steps) step();
    const workload::Time next = workload::Clock::now() + kPollPeriod;
    if (run_ && !run_->run_until(next)) failed_ = true;
    if (run_ && std::ranges::any_of(run_->board().processors(), has_mistakes)) saw_mistake_ = true;
    workload::sleep_until(next);
  }
  run_.reset();
  session_.reset();
}

}  // namespace gracetree::fleet
