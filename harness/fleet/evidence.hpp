// What members tell the director, and what it tells them. None of it is a command: every member works out its
// own part from the workload, and learns here only how far the run has come.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "harness/fleet/causality.hpp"
#include "harness/fleet/layout.hpp"
#include "harness/fleet/serial_set.hpp"
#include "harness/runner/clock.hpp"
#include "harness/runner/host_result.hpp"

namespace gracetree::fleet {

inline constexpr auto kTickPeriod = std::chrono::milliseconds(100);

// Times that end in _s are seconds from the start of the first phase.

// What one writer saw since its last tick.
struct WriterTick {
  static constexpr std::uint32_t kReaders = UINT32_MAX;  // in place of a writer

  std::uint32_t writer = 0;
  double at_s = 0;
  SerialSet accepted;
  SerialSet refused;
  SerialSet revisions;  // in the receipts of those accepted
  std::uint64_t freed = 0;
  std::uint64_t retired_bytes = 0;  // accepted and not yet freed
  bool waiting = false;             // for a free, throughout the tick
  double slowest_s = 0;
  bool done = false;  // it will submit no more, and waits for nothing
};

// How a member's requests of one phase were answered.
struct Verdicts {
  workload::Histogram accept_times;
  workload::Histogram refusal_times;
  workload::Histogram in_force_times;  // from when each was due
  workload::Histogram healthy_times;   // the same, with reclaim = "host"
  std::uint64_t unknown = 0;
  std::uint64_t late = 0;  // in an overload, over a second after the call or the takeover

  void merge(const Verdicts& other) {
    accept_times.merge(other.accept_times);
    refusal_times.merge(other.refusal_times);
    in_force_times.merge(other.in_force_times);
    healthy_times.merge(other.healthy_times);
    unknown += other.unknown;
    late += other.late;
  }
};

// Counts and histograms to add to the run's.
struct Measured {
  workload::HostResult result;
  std::vector<Verdicts> verdicts;  // by phase
};

// What one agent used over `seconds` of a phase, and its sizes at the end of them.
struct Usage {
  double at_s = 0;
  double seconds = 0;
  double cpu_s = 0;
  double etcd_cpu_s = 0;
  std::uint64_t messages = 0;  // sent and received, as are bytes
  std::uint64_t bytes = 0;
  std::uint64_t batches = 0;
  std::uint64_t private_bytes = 0;
  std::uint64_t etcd_resident_bytes = 0;
  std::uint64_t store_bytes = 0;
  std::uint64_t disk_bytes = 0;
  std::map<std::string, double> stages_us;  // by the name in the report
};

// A member host had not applied `position` at `time`: its own time at first, then the director's.
struct Lag {
  std::uint64_t position = 0;
  Nanoseconds time = 0;
};

// When writers began the replacements at sampled positions, and when one host freed sampled positions. Times
// are as in Lag.
struct Sightings {
  static constexpr std::uint64_t kStride = 2'039;  // a prime, so that samples fall anywhere in a batch

  std::vector<Lag> begun;
  std::vector<Lag> freed;
};

// A member came into service, `took_s` after its agent started.
struct Joined {
  double took_s = 0;
};

// Something that the root said.
struct Announced {
  std::string kind;
  std::string name;
  double at_s = 0;
  std::string detail;
};

// A member's part in a fault of the workload.
struct Struck {
  std::size_t fault = 0;
  double at_s = 0;
  double until_s = 0;
  std::vector<std::string> victims;
};

// A replica once the run has drained.
struct Settled {
  std::uint64_t table_digest = 0;
  std::uint64_t history = 0;
  std::uint64_t records = 0;
  std::uint64_t loaded_at = 0;  // with a shipped agent, the revision that the first record followed
  SerialSet serials;            // from a few members; equal histories vouch for the rest
  std::uint64_t leaked_blocks = 0;
};

// The member's last word.
struct Finished {
  bool failed = false;  // it cannot go on; a Measured before this says why
};

using Evidence =
    std::variant<WriterTick, Measured, Usage, Lag, Sightings, Joined, Announced, Struck, Settled, Finished>;

std::string encode(const Evidence& evidence);
Evidence decode_evidence(std::string_view bytes);

inline Measured problem(std::string sentence) { return {.result = {.problems = {std::move(sentence)}}}; }

// Member to director. Evidence is numbered within a supervisor's life, and sent again until acknowledged.
struct Heartbeat {
  MemberIndex member = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t life = 0;
  bool ready = false;
  bool root = false;
  std::uint64_t freed_through = 0;  // or in force. With reclaim = "host", only the latter
  std::uint64_t last_update = 0;
  std::uint64_t first_evidence = 0;
  std::vector<std::string> evidence;
};

enum class Stage : std::uint8_t { kGathering, kRunning, kSettling, kOver };

// Director to member. Times are on the director's clock.
struct Bulletin {
  std::uint64_t run_id = 0;
  Stage stage = Stage::kGathering;
  Nanoseconds now = 0;
  Nanoseconds start = 0;             // from kRunning on
  std::vector<MemberIndex> roots;    // the root as each fault that aims at it drew near, in the file's order
  std::uint64_t freed_through = 0;   // on some host
  std::uint64_t settle_through = 0;  // from kSettling on
  std::uint64_t evidence_heard = 0;
  bool ok = false;  // at kOver
};

// The decoders throw cluster::Malformed.
std::string encode(const Heartbeat& heartbeat);
std::string encode(const Bulletin& bulletin);
Heartbeat decode_heartbeat(std::string_view bytes);
Bulletin decode_bulletin(std::string_view bytes);

// How often a member with nothing urgent to say sends a heartbeat: about a hundred a second in all.
workload::Duration quiet_period(const workload::Machine& machine);

}  // namespace gracetree::fleet
