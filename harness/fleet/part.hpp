// The processes that a supervisor starts, other than readers: the member's agent or its observer, and its
// writers.
#pragma once

#include <mutex>

#include "harness/fleet/evidence.hpp"
#include "harness/fleet/fabric.hpp"
#include "harness/fleet/launch.hpp"
#include "harness/fleet/member_board.hpp"

namespace gracetree::fleet {

class Part {
 public:
  Part(Launch launched, const Fabric& carrier, MemberIndex index, const std::string& board_path);

  // Hands evidence to the supervisor, over standard output. Thread-safe.
  void tell(const Evidence& evidence) const;

  const Launch launch;
  const workload::Workload workload;
  const cluster::Config config;
  const Fabric& fabric;
  const MemberIndex member;
  const MemberBoard board;

 private:
  mutable std::mutex output_;
};

// Each runs until it is killed, or throws.
[[noreturn]] void run_agent(const Part& part);
[[noreturn]] void run_observer(const Part& part);
[[noreturn]] void run_writer(const Part& part, std::uint32_t writer);

}  // namespace gracetree::fleet
