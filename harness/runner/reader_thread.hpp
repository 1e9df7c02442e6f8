// A processor of the workload: a thread that reads, sleeps and takes interrupts as its slot on the board
// says.
#pragma once

#include <latch>

#include "harness/runner/tracker.hpp"

namespace gracetree::workload {

// Installs the process's handlers for interrupts and miscounts.
void handle_interrupts();

// Counts `ready` down once it is set up, and returns when the run has ended.
void run_reader(const Worker& worker, Tracker& tracker, std::uint32_t processor, std::latch& ready);

}  // namespace gracetree::workload
