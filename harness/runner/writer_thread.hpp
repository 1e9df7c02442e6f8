// The threads of a writer. Each counts `ready` down once it is set up, and returns when the run has ended.
#pragma once

#include <latch>

#include "harness/runner/tracker.hpp"

namespace gracetree::workload {

// Makes the writer's replacements and expedited requests on schedule, and collects its frees in between.
void run_writer(const Worker& worker, Tracker& tracker, std::uint32_t writer, std::latch& ready);

// Waiters share the writer's blocking calls of synchronize(), so that one slow call does not delay the next.
std::uint32_t waiters_per_writer(const Plan& plan);
void run_waiter(const Worker& worker, Tracker& tracker, std::uint32_t writer, std::uint32_t waiter,
                std::latch& ready);

}  // namespace gracetree::workload
