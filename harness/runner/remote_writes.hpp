// The seam by which a reader process of a cluster's host submits replacements, since it may not edit the
// table.
#pragma once

#include <functional>
#include <memory>

#include "harness/runner/board.hpp"

namespace gracetree::workload {

class RemoteWrites {
 public:
  virtual ~RemoteWrites() = default;
  // Submits the replacement that is number `index` of this host's readers in the phase. Thread-safe.
  virtual void submit(std::uint32_t phase, std::uint64_t index) = 0;

  // Set by a program that runs clusters.
  static inline std::function<std::unique_ptr<RemoteWrites>(const Plan&)> open;
};

}  // namespace gracetree::workload
