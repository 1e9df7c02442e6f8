#include "harness/runner/run.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <charconv>
#include <csignal>

#include "cli/stop_signals.hpp"
#include "harness/runner/machine_limits.hpp"
#include "harness/runner/units.hpp"
#include "workload/main_job.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kDomainPrefix = "workload-run-";

// A launcher that was killed outright could not remove its own.
void remove_abandoned_domains() {
  for (const SegmentInfo& segment : Domain::list()) {
    if (segment.in_use || !segment.name.starts_with(kDomainPrefix)) continue;
    pid_t launcher = 0;
    std::from_chars(segment.name.data() + kDomainPrefix.size(), segment.name.data() + segment.name.size(),
                    launcher);
    if (launcher == getpid() || (launcher > 0 && kill(launcher, 0) != 0 && errno == ESRCH)) {
      Domain::remove(segment.name);
    }
  }
}

// The name of the run's domain. It is removed however the run ends; the other processes end with this one.
class DomainName {
 public:
  DomainName() : name_(fmt::format("{}{}", kDomainPrefix, getpid())) {
    listener_ = std::jthread([this](const std::stop_token& stop) { listen(stop); });
  }
  DomainName(const DomainName&) = delete;
  DomainName& operator=(const DomainName&) = delete;
  ~DomainName() {
    Domain::remove(name_);
    listener_ = {};
    signals_.unblock();
  }

  const std::string& str() const { return name_; }
  Domain create(const Options& options) {
    const std::scoped_lock lock(mutex_);
    return Domain::open(name_, options);
  }

 private:
  void listen(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const int signal = signals_.wait_for(100ms);
      if (signal == 0) continue;
      mutex_.lock();
      Domain::remove(name_);
      std::signal(signal, SIG_DFL);
      signals_.unblock();
      raise(signal);
    }
  }

  std::string name_;
  cli::StopSignals signals_;
  std::mutex mutex_;
  std::jthread listener_;
};

void require_memory(const Workload& workload, const TableSource& table) {
  constexpr std::uint64_t kBytesPerThread = 64 << 10;
  const std::uint64_t needed =
      table.table_bytes() + table.table_bytes() / 8 + kBytesPerThread * workload.machine.processors;
  if (const std::uint64_t room = available_shared_memory(); needed > room) {
    throw BadWorkload(fmt::format("{}: the run needs {} of memory in {}, and this machine has {} free",
                                  workload.table.generated() ? "table.size" : "table.rule_bytes",
                                  format_size(needed), kDefaultDirectory, format_size(room)));
  }
}

void fill_table(const Domain& domain, const TableSource& table) {
  const bool terminal = isatty(STDERR_FILENO) != 0;
  const Time began = Clock::now();
  const std::string what = fmt::format("Building {} rules ({})", format_count(table.spec().rules),
                                       format_size(table.table_bytes()));
  std::uint64_t shown = 0;
  table.fill(domain, {.progress = [&](std::uint64_t done, std::uint64_t total) {
               const std::uint64_t percent = 100 * done / std::max<std::uint64_t>(total, 1);
               if (done == total || (!terminal && percent < shown + 25)) return;
               shown = percent;
               fmt::print(stderr, "{}: {}%{}", what, percent, terminal ? '\r' : '\n');
             }});
  fmt::print(stderr, "{}: done in {:.1f} s\n", what, seconds(Clock::now() - began));
}

}  // namespace

Workload main_job() { return parse_workload(kMainJob, "main.toml"); }

RunReport run_on_one_host(const Workload& workload, const RunOptions& options) {
  const Machine& machine = workload.machine;
  require_runnable(workload, options);
  const TableSource table(workload);
  remove_abandoned_domains();
  require_memory(workload, table);

  DomainName name;
  // Beyond the workload's own: the threads that fill the table, and the dead whose slots are not yet reused.
  const std::size_t processors =
      2 * std::size_t{machine.processors + machine.writers} + allowed_cores().size();
  const bool kills = std::ranges::count(workload.faults, FaultKind::kKillProcess, &Fault::kind) > 0;
  const Domain domain = name.create({.heap_bytes = table.heap_bytes(),
                                     .retired_limit = workload.table.retired_limit,
                                     .max_processors = static_cast<unsigned>(std::min(
                                         kMaxProcessors, processors - (kills ? 0 : machine.processors))),
                                     .housekeeping = false,
                                     .runs_frees = false});
  fill_table(domain, table);

  HostRun run(workload, table, {options, name.str()});
  run.start();
  fmt::print(stderr,
             "Running for {4:g} s. Processors: {0}, reader processes: {1}, writers: {2}, reader cores: {3}\n",
             machine.processors, machine.processes, machine.writers,
             run.board().plan().reader_cores.get().size(), seconds(workload.duration()));
  if (options.check == CheckLevel::kEveryRead) {
    fmt::print(stderr,
               "The external checker sees every read and sets the pace; --check inline runs at full speed\n");
  } else {
    fmt::print(stderr,
               "A free waits for every reader, so other programs on their cores lengthen the times\n");
  }
  // Busy readers are woken one by one, and should all be reading when the first phase starts.
  const Time start = Clock::now() + 50ms + 50us * workload.phases.front().busy;
  run.begin(start);
  run.run_until(start + workload.duration());
  RunReport report = make_report(workload, options.check, run.finish());
  report.tracker = options.tracker;
  return report;
}

}  // namespace gracetree::workload
