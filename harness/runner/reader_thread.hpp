// A reader thread of the workload. Its processors read, sleep and take interrupts as the board says.
#pragma once

#include <latch>

#include "harness/runner/tracker.hpp"

namespace gracetree::workload {

// Installs the process's handlers for interrupts and miscounts.
void handle_interrupts();

// Counts `ready` down once it is set up, and returns when the run has ended.
void run_readers(const Worker& worker, Tracker& tracker, std::uint32_t first, std::latch& ready);

}  // namespace gracetree::workload
