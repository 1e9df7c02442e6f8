// Decides which processors are busy, and on which cores, and tells them.
#pragma once

#include <random>
#include <vector>

#include "harness/runner/board.hpp"

namespace gracetree::workload {

class BusyAssigner {
 public:
  explicit BusyAssigner(const Board& board);

  // Disturbs only the processors that are busy in this phase or were in the last.
  void enter_phase(std::uint32_t phase);
  // Makes one busy processor idle and an idle one busy. A tenth of the idle ones are never chosen.
  // Returns false when there is no such pair.
  bool swap_one();
  void rest_all();

 private:
  void tell(std::uint32_t processor, bool busy, int core);

  const Board& board_;
  std::mt19937_64 random_;
  std::vector<std::uint32_t> order_;  // the busy, then those that may become busy, then the spared
  std::optional<IdleLayout> layout_;
  std::uint32_t phase_ = 0;
  std::uint32_t busy_ = 0;
  std::uint32_t swappable_ = 0;
  std::uint64_t swaps_ = 0;
};

}  // namespace gracetree::workload
