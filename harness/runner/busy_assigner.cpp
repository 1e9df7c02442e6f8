#include "harness/runner/busy_assigner.hpp"

#include <algorithm>
#include <numeric>

namespace gracetree::workload {

BusyAssigner::BusyAssigner(const Board& board)
    : board_(board), random_(board.plan().seed + board.plan().first_cpu), order_(board.plan().processors) {}

void BusyAssigner::tell(std::uint32_t processor, bool busy, int core) {
  ProcessorSlot& slot = board_.processors()[processor];
  slot.phase = phase_;
  slot.core = core;
  const bool was_busy = slot.busy.exchange(busy);
  // One on duty reads these fields when the duty ends.
  if ((busy || was_busy) && slot.duty == Duty::kNone) slot.wake();
}

void BusyAssigner::enter_phase(std::uint32_t phase) {
  const Load& load = board_.plan().loads[phase];
  if (layout_ != load.idle_layout) {
    layout_ = load.idle_layout;
    std::iota(order_.begin(), order_.end(), 0);
    if (layout_ == IdleLayout::kScattered) std::shuffle(order_.begin(), order_.end(), random_);
  }
  phase_ = phase;
  busy_ = load.busy;
  const std::uint32_t idle = board_.plan().processors - busy_;
  swappable_ = idle - (idle + 9) / 10;

  // Readers that never sleep are pinned, since the kernel takes seconds to spread thousands of them.
  const auto cores = board_.plan().reader_cores.get();
  for (std::uint32_t place = 0; place < order_.size(); ++place) {
    const bool busy = place < busy_;
    const bool pinned = busy && !load.reads_per_second;
    board_.processors()[order_[place]].spared = place >= busy_ + swappable_;
    tell(order_[place], busy, pinned ? cores[(board_.plan().first_cpu + place) % cores.size()] : kAnyCore);
  }
}

void BusyAssigner::rest_all() {
  for (std::uint32_t place = 0; place < busy_; ++place) tell(order_[place], false, kAnyCore);
  busy_ = 0;
}

bool BusyAssigner::swap_one() {
  if (busy_ == 0 || swappable_ == 0) return false;
  // Taking turns keeps a packed layout packed.
  const auto draw = [&] { return layout_ == IdleLayout::kPacked ? swaps_ : random_(); };
  std::uint32_t& leaving = order_[draw() % busy_];
  std::uint32_t& joining = order_[busy_ + draw() % swappable_];
  ++swaps_;
  const int core = board_.processors()[leaving].core;
  tell(leaving, false, kAnyCore);
  tell(joining, true, core);
  std::swap(leaving, joining);
  return true;
}

}  // namespace gracetree::workload
