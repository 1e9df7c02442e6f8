#include "harness/runner/workload.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <fstream>
#include <sstream>

#include "harness/runner/machine_limits.hpp"
#include "harness/runner/table_reader.hpp"

namespace gracetree::workload {
namespace {

using namespace std::chrono_literals;

constexpr std::array<std::string_view, 13> kFaultNames = {"stall-reader",
                                                          "offline",
                                                          "drop-interrupt-exit",
                                                          "extra-interrupt-exit",
                                                          "drop-interrupt-enter",
                                                          "extra-interrupt-enter",
                                                          "pause-process",
                                                          "kill-process",
                                                          "pause-host",
                                                          "kill-host",
                                                          "wipe-host",
                                                          "rollback-host",
                                                          "partition"};
constexpr std::array<std::string_view, 5> kTargetNames = {"any", "reader", "writer", "tracker", "root"};
constexpr std::array<std::string_view, 2> kLayoutNames = {"scattered", "packed"};

constexpr std::size_t kMaxFileBytes = 4 << 20;
constexpr std::uint32_t kMaxHosts = 1'000;
constexpr std::uint32_t kMaxProcesses = 1'024;
constexpr std::uint32_t kMaxWriters = 1'024;
constexpr std::uint32_t kMaxFaults = 100'000;
constexpr std::uint64_t kMinTableBytes = 16'000;
constexpr std::uint64_t kMaxBytes = std::uint64_t{1} << 46;
constexpr std::uint64_t kMinRuleBytes = 16;
constexpr std::uint64_t kMaxRuleBytes = 1 << 20;
constexpr double kMaxRate = 1e8;

// "auto" gives the customer's machine where it fits, and the same shape on a smaller one.
std::uint32_t automatic_processors() {
  constexpr std::uint64_t kPerCore = 128;
  return std::clamp<std::uint64_t>(std::min(kPerCore * allowed_cores().size(), available_threads() / 2), 1,
                                   Machine{}.processors);
}
std::uint64_t automatic_table_size() {
  constexpr std::uint64_t kPerCore = 375'000'000;
  return std::min({TableSpec{}.size, kPerCore * allowed_cores().size(), available_shared_memory() / 3});
}

void read_machine(TableReader keys, Machine& machine) {
  keys.read("hosts", machine.hosts, 1, kMaxHosts);
  machine.coordinators = machine.hosts == 1 ? 0 : kEtcdCoordinators;
  keys.read("coordinators", machine.coordinators, machine.hosts == 1 ? 0 : 1, kEtcdCoordinators);
  if (machine.coordinators == 2) keys.fail("coordinators", "a cluster has one or three");
  const bool automatic = keys.is_word("processors", "auto");
  if (automatic) {
    machine.processors = automatic_processors();
  } else {
    keys.read("processors", machine.processors, 1, std::uint64_t{kMaxProcessorsPerHost} * machine.hosts);
  }
  if (machine.processors < machine.hosts) keys.fail("processors", "must be at least one for each host");
  keys.read("processes", machine.processes, 1, kMaxProcesses);
  if (keys.is_word("processors_per_thread", "auto")) {
    const auto cores = static_cast<std::uint32_t>(std::max<std::size_t>(1, allowed_cores().size() * 3 / 4));
    machine.processors_per_thread = (machine.processors / machine.hosts - 1) / cores + 1;
  } else {
    keys.read("processors_per_thread", machine.processors_per_thread, 1, kMaxProcessorsPerHost);
  }
  const std::uint32_t threads = (machine.processors / machine.hosts - 1) / machine.processors_per_thread + 1;
  if (automatic) machine.processes = std::min(machine.processes, threads);
  if (machine.processes > threads) {
    keys.fail("processes", "must not be more than a host's processors, or the threads that carry them");
  }
  keys.read("writers", machine.writers, 0, kMaxWriters);
  if (std::uint32_t cores = 0; keys.read("housekeeping_cores", cores, 0, kMaxCores)) {
    machine.housekeeping_cores = cores;
  }
  keys.finish();
}

void read_rule_bytes(TableReader& keys, TableSpec& table) {
  const toml::node* node = keys.find("rule_bytes");
  if (node == nullptr) return;
  const toml::array* range = node->as_array();
  if (range != nullptr && range->size() != 2) keys.fail("rule_bytes", "must be a size or [min, max]");
  const auto size = [&](const toml::node& bound) {
    return static_cast<std::uint32_t>(keys.to_size("rule_bytes", bound, kMinRuleBytes, kMaxRuleBytes));
  };
  table.min_rule_bytes = size(range != nullptr ? range->front() : *node);
  table.max_rule_bytes = size(range != nullptr ? range->back() : *node);
  if (table.min_rule_bytes > table.max_rule_bytes) keys.fail("rule_bytes", "min is above max");
}

void read_table(TableReader keys, const std::filesystem::path& origin, TableSpec& table) {
  const bool automatic = keys.is_word("size", "auto");
  if (automatic) table.size = automatic_table_size();
  const bool sized = automatic || keys.read_size("size", table.size, kMinTableBytes, kMaxBytes);
  // Relative to the workload file, or else to the current directory.
  const auto read_path = [&](std::string_view key, std::filesystem::path& path) {
    std::string text;
    if (!keys.read(key, text)) return;
    if (text.empty()) keys.fail(key, "must name a file");
    path = origin.parent_path() / text;
    std::error_code ignored;
    if (!exists(path, ignored) && std::filesystem::exists(text, ignored)) path = text;
  };
  read_path("rules", table.rules);
  read_path("packets", table.packets);
  if (sized && !table.generated()) keys.fail("size", "cannot be given with `rules`");
  keys.read_choice("style", table.style, std::array<std::string_view, 2>{"flows", "policy"});
  if (table.style != classifier::Style{} && !table.generated())
    keys.fail("style", "cannot be given with `rules`");
  if (table.generated() && !table.packets.empty()) keys.fail("packets", "needs `rules`");
  if (!table.generated() && table.packets.empty()) keys.fail("rules", "needs `packets`");
  read_rule_bytes(keys, table);
  keys.read_size("retired_limit", table.retired_limit, 1, kMaxBytes);
  if (table.retired_limit < table.max_rule_bytes) keys.fail("retired_limit", "must hold at least one rule");
  keys.finish();
}

void read_readers(TableReader& keys, const Machine& machine, Phase& phase) {
  const bool counted = keys.read("busy", phase.busy, 0, machine.processors);
  if (double idle = 0; keys.read("idle_fraction", idle, 0, 1)) {
    if (counted) keys.fail("busy", "cannot be given with `idle_fraction`");
    phase.busy = static_cast<std::uint32_t>(std::lround((1 - idle) * machine.processors));
    if (idle < 1) phase.busy = std::max(phase.busy, 1U);
  }
  keys.read_choice("idle_layout", phase.idle_layout, kLayoutNames);
  keys.read("idle_churn", phase.idle_churn, 0, 1e6);
  keys.read("burst", phase.burst, 1, kMaxBurst);
  if (keys.is_word("reads_per_second", "max")) {
    phase.reads_per_second.reset();
  } else if (double rate = 0; keys.read("reads_per_second", rate, 0, 1e12)) {
    phase.reads_per_second = rate;
  }
  keys.read("read_skew", phase.read_skew, 0, 2);
  if (auto sections = keys.table("long_sections")) {
    sections->read("per_second", phase.long_sections_per_second, 0, 1e6);
    sections->read("duration", phase.long_section, 1us);
    sections->finish();
  }
  keys.read("interrupts_per_second", phase.interrupts_per_second, 0, 1e7);
  keys.read("interrupt_depth", phase.interrupt_depth, 1, kMaxInterruptDepth);
}

void read_writers(TableReader& keys, const Machine& machine, Phase& phase) {
  keys.read("replaces_per_second", phase.replaces_per_second, 0, kMaxRate);
  keys.read("replace_skew", phase.replace_skew, 0, 2);
  keys.read("replace_match_fraction", phase.replace_match_fraction, 0, 1);
  keys.read("overload", phase.overload);
  keys.read("replace_batch", phase.replace_batch, 1, 1'000'000);
  keys.read("reader_replace_fraction", phase.reader_replace_fraction, 0, 1);
  keys.read("synchronize_per_second", phase.synchronize_per_second, 0, kMaxRate);
  keys.read("expedited_per_second", phase.expedited_per_second, 0, kMaxRate);
  const double by_readers = phase.replaces_per_second * phase.reader_replace_fraction;
  if (by_readers > 0 && (phase.busy == 0 || phase.reads_per_second == 0.0)) {
    keys.fail("reader_replace_fraction", "needs busy processors that read");
  }
  if (machine.writers > 0) return;
  if (phase.replaces_per_second > by_readers)
    keys.fail("replaces_per_second", "needs machine.writers above 0");
  if (phase.synchronize_per_second > 0) keys.fail("synchronize_per_second", "needs machine.writers above 0");
  if (phase.expedited_per_second > 0) keys.fail("expedited_per_second", "needs machine.writers above 0");
}

// How many victims a fault can choose from. With several hosts that depends on the fault's host as well.
std::uint32_t candidates(const Fault& fault, const Machine& machine) {
  if (hits_processors(fault.kind)) return machine.processors;
  if (fault.target == FaultTarget::kWriter) return machine.writers;
  if (hits_hosts(fault.kind)) return machine.hosts + machine.coordinators;
  const std::uint32_t readers = machine.processes * machine.hosts;
  return fault.target == FaultTarget::kReader ? readers : readers + machine.writers;
}

void check_fault(const TableReader& keys, const Fault& fault, const Machine& machine) {
  if (machine.coordinators == 0 && hits_hosts(fault.kind))
    keys.fail("kind", "needs machine.hosts above 1, or machine.coordinators");
  if (machine.coordinators == 0 && fault.target == FaultTarget::kRoot) {
    keys.fail("target", "\"root\" needs machine.hosts above 1, or machine.coordinators");
  }
  if (machine.coordinators == 1 && fault.target == FaultTarget::kRoot)
    keys.fail("target", "\"root\" needs three coordinators, so that another can take over");
  const bool processor_target = fault.target == FaultTarget::kAny || fault.target == FaultTarget::kReader ||
                                fault.target == FaultTarget::kIndex;
  if (hits_processors(fault.kind) && !processor_target) {
    keys.fail("target", R"(this fault hits processors: use "any", "reader" or an index)");
  }
  const std::uint32_t available = candidates(fault, machine);
  if (fault.index >= available)
    keys.fail("target", fmt::format("there are only {} to choose from", available));
  if (fault.count > available - fault.index) {
    keys.fail("count", fmt::format("there are only {} to choose from", available - fault.index));
  }
}

void read_fault(TableReader& keys, Workload& workload) {
  Fault fault;
  const bool timed = keys.read("at", fault.at, 0s);
  const bool named = keys.read_choice("kind", fault.kind, kFaultNames);
  if (const toml::node* target = keys.find("target"); target != nullptr && target->is_number()) {
    fault.target = FaultTarget::kIndex;
    keys.read("target", fault.index, 0, UINT32_MAX);
  } else {
    keys.read_choice("target", fault.target, kTargetNames);
  }
  keys.read("count", fault.count, 1, UINT32_MAX);
  keys.read("for", fault.length, 0s);
  std::uint32_t repeat = 1;
  Duration every{};
  keys.read("repeat", repeat, 1, kMaxFaults);
  const bool spaced = keys.read("every", every, 1ms);
  keys.finish();
  if (!timed) keys.fail("at", "is missing");
  if (!named) keys.fail("kind", "is missing");
  if (repeat > 1 && !spaced) keys.fail("repeat", "needs `every`");
  if (spaced && keys.find("repeat") == nullptr) keys.fail("every", "needs `repeat`");
  check_fault(keys, fault, workload.machine);
  if (workload.faults.size() + repeat > kMaxFaults) {
    keys.fail("repeat", fmt::format("a run has at most {} faults", kMaxFaults));
  }
  const Duration end = workload.duration();
  for (std::uint32_t i = 0; i < repeat; ++i, fault.at += every) {
    if (fault.at >= end) keys.fail(i == 0 ? "at" : "repeat", "falls after the last phase has ended");
    workload.faults.push_back(fault);
  }
}

toml::table parse_toml(std::string_view text, const std::string& file) {
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    throw BadWorkload(file + ": the file is UTF-16; save it as UTF-8");
  }
  try {
    return toml::parse(text, file);
  } catch (const toml::parse_error& error) {
    throw BadWorkload(fmt::format("{}:{}: {}", file, error.source().begin.line, error.description()));
  }
}

// The other processes of a run parse the text again, with other cores and less free memory.
std::string with_automatic_sizes_fixed(toml::table document, const Workload& workload) {
  const auto fix = [&](std::string_view section, std::string_view key, const auto& value) {
    if (document[section][key]) document[section].as_table()->insert_or_assign(key, value);
  };
  fix("machine", "processors", workload.machine.processors);
  fix("machine", "processes", workload.machine.processes);
  fix("machine", "processors_per_thread", workload.machine.processors_per_thread);
  fix("table", "size", fmt::format("{}B", workload.table.size));
  return (std::ostringstream() << document).str();
}

}  // namespace

std::string_view to_string(FaultKind kind) { return kFaultNames.at(static_cast<std::size_t>(kind)); }

Duration Workload::duration() const {
  Duration total{};
  for (const Phase& phase : phases) total += phase.duration;
  return total;
}

Workload parse_workload(std::string_view text, const std::filesystem::path& origin) {
  const toml::table document = parse_toml(text, origin.string());
  TableReader keys(document, origin.string(), "");
  Workload workload{.name = origin.stem().string()};
  keys.read("name", workload.name);
  keys.read("seed", workload.seed, 0, INT64_MAX);
  auto machine = keys.table("machine");
  auto table = keys.table("table");
  auto phases = keys.tables("phase");
  auto faults = keys.tables("fault");
  keys.finish();
  if (machine) read_machine(*machine, workload.machine);
  if (table) read_table(*table, origin, workload.table);
  if (phases.empty()) keys.fail("phase", "a workload needs at least one [[phase]]");
  if (phases.size() > kMaxPhases) keys.fail("phase", fmt::format("at most {} phases", kMaxPhases));

  Phase phase;
  phase.busy = workload.machine.processors;
  for (TableReader& phase_keys : phases) {
    phase.name = fmt::format("phase {}", workload.phases.size() + 1);
    phase_keys.read("name", phase.name);
    phase_keys.read("duration", phase.duration, 1ms);
    read_readers(phase_keys, workload.machine, phase);
    read_writers(phase_keys, workload.machine, phase);
    if (phase.replace_match_fraction > 0 && !workload.table.generated()) {
      phase_keys.fail("replace_match_fraction", "needs a generated table");
    }
    phase_keys.finish();
    workload.phases.push_back(phase);
  }
  for (TableReader& fault_keys : faults) read_fault(fault_keys, workload);
  std::ranges::stable_sort(workload.faults, {}, &Fault::at);
  workload.text = with_automatic_sizes_fixed(document, workload);
  return workload;
}

Workload load_workload(const std::filesystem::path& file) {
  std::ifstream stream(file, std::ios::binary);
  std::string text(kMaxFileBytes + 1, '\0');
  if (stream) stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (stream) throw BadWorkload(file.string() + ": a workload file is at most 4 MiB");
  if (!stream.eof()) throw BadWorkload(fmt::format("{}: {}", file.string(), std::strerror(errno)));
  text.resize(static_cast<std::size_t>(stream.gcount()));
  return parse_workload(text, file);
}

}  // namespace gracetree::workload
