// A workload file, parsed and checked. docs/reference/workloads.md describes every key.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace gracetree::classifier {
enum class Style : std::uint8_t;
}

namespace gracetree::workload {

inline constexpr std::uint32_t kEtcdCoordinators = 3;
inline constexpr auto kRecovery = std::chrono::seconds(2);  // allowed after a fault ends

using Duration = std::chrono::nanoseconds;

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Input that cannot be run. The message names the key, and the file and line where they are known.
class BadWorkload : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

inline constexpr std::uint32_t kMaxProcessorsPerHost = 65'536;
inline constexpr std::uint32_t kMaxBurst = 1'024;
inline constexpr std::uint32_t kMaxInterruptDepth = 8;
inline constexpr std::uint32_t kMaxPhases = 64;

struct Machine {
  std::uint32_t hosts = 1;
  std::uint32_t coordinators = 0;   // with none, there is no agent and no log
  std::uint32_t processors = 4096;  // over all hosts
  std::uint32_t processes = 1;      // reader processes a host
  std::uint32_t processors_per_thread = 1;
  std::uint32_t writers = 1;  // over all hosts
  // Unset: an eighth of the cores of whichever machine runs the host.
  std::optional<std::uint32_t> housekeeping_cores;

  // The members of a cluster are the coordinators, and then the hosts.
  bool is_coordinator(std::uint32_t member) const { return member < coordinators; }
  std::uint32_t member_of_host(std::uint32_t host) const { return host + coordinators; }
  std::uint32_t host_of_member(std::uint32_t member) const { return member - coordinators; }
};

struct TableSpec {
  std::uint64_t size = 12'000'000'000;  // of a generated table; unused when `rules` is set
  classifier::Style style{};
  std::filesystem::path rules;
  std::filesystem::path packets;
  std::uint32_t min_rule_bytes = 256;
  std::uint32_t max_rule_bytes = 256;
  std::uint64_t retired_limit = 1'000'000'000;

  bool generated() const { return rules.empty(); }
};

enum class IdleLayout : std::uint8_t { kScattered, kPacked };

// What a phase asks for, as plain bytes. Counts and rates are totals over all hosts.
struct Load {
  Duration duration = std::chrono::seconds(10);
  std::uint32_t busy = 0;  // busy processors, from `busy` or `idle_fraction`
  IdleLayout idle_layout = IdleLayout::kScattered;
  double idle_churn = 0;
  std::uint32_t burst = 32;
  std::optional<double> reads_per_second;  // unset: as fast as possible
  double read_skew = 0.99;
  double long_sections_per_second = 0;
  Duration long_section = std::chrono::milliseconds(5);
  double replaces_per_second = 50'000;
  double replace_skew = 0.99;
  double replace_match_fraction = 0;
  std::uint32_t replace_batch = 1;
  double reader_replace_fraction = 0;
  double synchronize_per_second = 0;
  double expedited_per_second = 0;
  double interrupts_per_second = 0;
  std::uint32_t interrupt_depth = 1;
  bool overload = false;  // any share may be refused, if promptly
};

struct Phase : Load {
  std::string name;
};

enum class FaultKind : std::uint8_t {
  kStallReader,
  kOffline,
  kDropInterruptExit,
  kExtraInterruptExit,
  kDropInterruptEnter,
  kExtraInterruptEnter,
  kPauseProcess,
  kKillProcess,
  kPauseHost,
  kKillHost,
  kWipeHost,
  kRollbackHost,
  kPartition,
};

enum class FaultTarget : std::uint8_t { kAny, kReader, kWriter, kTracker, kRoot, kIndex };

struct Fault {
  Duration at{};  // from the start of the first phase
  FaultKind kind = FaultKind::kStallReader;
  FaultTarget target = FaultTarget::kAny;
  std::uint32_t index = 0;  // of the first victim, when target is kIndex
  std::uint32_t count = 1;
  Duration length = std::chrono::seconds(3);  // the key `for`
};

std::string_view to_string(FaultKind kind);
inline bool hits_hosts(FaultKind kind) { return kind >= FaultKind::kPauseHost; }
inline bool hits_processors(FaultKind kind) { return kind < FaultKind::kPauseProcess; }
inline bool is_miscount(FaultKind kind) { return hits_processors(kind) && kind > FaultKind::kOffline; }

struct Workload {
  std::string name;
  std::uint64_t seed = 1;
  Machine machine;
  TableSpec table;
  std::vector<Phase> phases;  // at least one, with inherited keys filled in
  std::vector<Fault> faults;  // by `at`, with repeats written out
  std::string text;           // the file itself, for handing to another machine

  Duration duration() const;
};

// Both throw BadWorkload. `origin` names the text in messages, and anchors its relative paths.
Workload load_workload(const std::filesystem::path& file);
Workload parse_workload(std::string_view text, const std::filesystem::path& origin);

// The part of `total` that falls to `part` of `parts` when it is spread evenly, and where that part begins.
constexpr std::uint64_t share_begin(std::uint64_t total, std::uint64_t parts, std::uint64_t part) {
  return (total * part + parts - 1) / parts;
}
constexpr std::uint64_t share_of(std::uint64_t total, std::uint64_t parts, std::uint64_t part) {
  return share_begin(total, parts, part + 1) - share_begin(total, parts, part);
}

}  // namespace gracetree::workload
