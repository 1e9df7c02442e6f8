// Views of a domain for status displays and audits. Taking one wakes and blocks nobody.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "gracetree/membership.hpp"
#include "gracetree/report.hpp"
#include "gracetree/types.hpp"

namespace gracetree {

enum class Mode : std::uint8_t { idle, busy, offline };

// The domain's totals. Reading them takes time in proportion to the number of writers.
struct Counters {
  Ticket started;
  Ticket completed;
  std::uint64_t retirements = 0;  // queued so far; a crash can queue one twice, though it runs once
  std::uint64_t pending_frees = 0;
  std::uint64_t retired_bytes = 0;
  std::uint64_t pinned_bytes = 0;  // the part of retired_bytes that waits only for pins
  std::uint64_t retired_limit = 0;
  std::uint64_t refused_retirements = 0;
  std::uint64_t refused_expedited = 0;
  std::uint64_t crashes = 0;
  std::uint64_t nesting_errors = 0;
  std::uint64_t stalls = 0;
  std::uint64_t hurries = 0;          // times that readers were asked to yield to a late one
  std::uint64_t heap_bytes = 0;       // capacity
  std::uint64_t heap_used_bytes = 0;  // backed by memory, free blocks included
  std::chrono::nanoseconds housekeeper_cpu{};
  // Sampled retire-to-free times. Bucket i counts those from 2^(i-1) up to 2^i nanoseconds.
  std::array<std::uint64_t, 40> latency_buckets{};
};

struct ProcessorInfo {
  std::string name;
  int process = 0;
  int thread = 0;
  Mode mode = Mode::idle;
  bool in_section = false;          // it is busy, under a guard or in an interrupt
  bool holds_grace_period = false;  // it has not passed the oldest open grace period
  // How long it has been in one section. Housekeepers notice within about a second; 0 until then.
  std::chrono::nanoseconds held_for{};
  ThreadState state = ThreadState::unknown;  // looked up only if held_for is not 0
  unsigned interrupt_depth = 0;              // manual entries without an exit
  Admission admission = Admission::members_only;
  std::uint64_t id_space =
      0;  // the inode of the pid namespace that `process` and `thread` are in; 0 if unknown
};

struct ProcessInfo {
  int process = 0;
  std::chrono::nanoseconds housekeeper_cpu{};
  // Closures, deleters and callbacks of call_rcu() that have yet to finish, counted about twice a second.
  std::uint64_t pending_callbacks = 0;
};

// A pin that has been held for Options::stall_after.
struct PinInfo {
  std::string taker;  // the name of the processor that took it, or empty if that is gone
  int process = 0;    // the holder, in its own pid namespace
  std::chrono::nanoseconds held_for{};
  std::uint64_t bytes = 0;  // of the block
};

// A node of the tree with an active processor under it. Nodes are listed depth first, starting with the root.
struct NodeInfo {
  unsigned height = 0;  // 1 for a leaf
  unsigned index = 0;   // among the nodes of its height
  unsigned children = 0;
  unsigned occupied_seats = 0;  // processors under it that are in sections
  Ticket passed;
};

struct Snapshot {
  Counters counters;
  unsigned fanout = 0;
  unsigned max_processors = 0;
  std::vector<ProcessorInfo> processors;
  std::vector<ProcessInfo> processes;   // those that do housekeeping
  std::uint64_t pending_callbacks = 0;  // of them all
  std::vector<NodeInfo> nodes;
  std::uint64_t pins = 0;
  std::vector<PinInfo> old_pins;  // up to 64, the oldest first
  // How late the housekeepers are with their next periodic check. It grows while all of those processes are
  // stopped.
  std::chrono::nanoseconds housekeeping_overdue{};
};

// A count of every block in the heap. It is exact while nobody writes.
struct Census {
  std::uint64_t live_blocks = 0;  // published or kept, and retired ones that are not yet freed
  std::uint64_t draft_blocks = 0;
  std::uint64_t freeing_blocks = 0;
  std::uint64_t bytes = 0;  // of all three
};

struct SegmentInfo {
  std::string name;
  std::uint64_t resident_bytes = 0;
  bool in_use = false;  // some process has it open
};

}  // namespace gracetree
