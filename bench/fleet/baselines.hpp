// What gracetree's many-host mode is measured against. None of them encrypts or survives a fault.
#pragma once

#include <vector>

#include "harness/fleet/fabric.hpp"

namespace gracetree::bench {

// The floor. The root sends the bytes of the workload's updates down a tree at a fixed period, and the
// minimum comes back. Nothing is logged, applied or freed.
const fleet::Fabric& bare_wave();

// The root orders updates in memory and sends each batch to every host itself.
const fleet::Fabric& flat_star();

// The star with a planted bug, to show that the checks catch it: it takes a silent host for dead.
const fleet::Fabric& broken_star();

// Writers put batches in etcd. Every host watches them and acknowledges in etcd.
const fleet::Fabric& etcd_watch();

inline std::vector<const fleet::Fabric*> baselines() {
  return {&bare_wave(), &flat_star(), &broken_star(), &etcd_watch()};
}

}  // namespace gracetree::bench
