// Sends a phase's interrupts, as real signals, to idle and busy processors.
#pragma once

#include <csignal>
#include <thread>
#include <vector>

#include "harness/runner/board.hpp"

namespace gracetree::workload {

// The handler at one depth raises the signal of the next, and blocks its own and those below.
inline int interrupt_signal(std::uint32_t depth) { return SIGRTMIN + static_cast<int>(depth); }
inline int miscount_signal() { return interrupt_signal(kMaxInterruptDepth); }

// Returns whether it was sent; the processor may have been killed.
bool send_signal(const Board& board, std::uint32_t processor, int signal);

// Runs from its construction until the last phase ends or it is destroyed.
class InterruptSenders {
 public:
  explicit InterruptSenders(const Board& board);

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace gracetree::workload
