// Runs one member from start to end. The workload's faults hit its processes, never the supervisor.
#pragma once

#include "harness/fleet/fabric.hpp"
#include "harness/fleet/launch.hpp"
#include "harness/fleet/layout.hpp"

namespace gracetree::fleet {

// Returns whether the director found the run ok. It may be started again in mid-run, as after a power cut.
bool supervise(const Launch& launch, const Fabric& fabric, MemberIndex member);

// Null for a cluster on loopback.
std::unique_ptr<cluster::TlsContext> tls_of(const cluster::Config& config, MemberIndex member);

}  // namespace gracetree::fleet
