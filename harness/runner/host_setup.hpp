// What is settled before a host's run starts: its options, whether it can run, its plan and its checker.
#pragma once

#include <memory>

#include "harness/runner/board.hpp"
#include "harness/runner/check_stream.hpp"
#include "harness/runner/core_plan.hpp"

namespace gracetree::workload {

struct RunOptions {
  std::string tracker = "gracetree";
  ReaderMode reader_mode = ReaderMode::kPlain;
  CheckLevel check = CheckLevel::kEveryRead;
  bool paired = false;
};

struct HostOptions : RunOptions {
  std::string domain;
  std::string host = "host0";
  std::uint32_t first_cpu = 0;       // the number in the name of this host's first processor
  std::filesystem::path board_file;  // empty: the board ends with this process
  // For a host whose table follows a cluster's log. The caller then owns the checker's session, and sees to
  // draining, counting and timing the frees and to auditing the heap.
  bool replica = false;
  check::Session* session = nullptr;
  std::string remote_writes;
};

// Starts the external checker, on these cores, with room for a host's share of a workload.
std::unique_ptr<check::Session> start_checker(const Workload& workload, std::uint32_t rules,
                                              const std::vector<int>& cores);

// Throws BadWorkload if the tracker, or this machine's cores and threads, cannot run the workload.
void require_runnable(const Workload& workload, const RunOptions& options);

Plan make_plan(const Workload& workload, const HostOptions& options, const CorePlan& cores,
               const check::Session* session);

}  // namespace gracetree::workload
