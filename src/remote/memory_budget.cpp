#include "remote/memory_budget.hpp"

#include <utility>

namespace gracetree::remote {

bool MemoryBudget::take_shortage() {
  const std::lock_guard lock(mutex_);
  const bool has_refused = std::exchange(has_refused_, false);
  return has_refused || waiting_ != 0;
}

bool MemoryBudget::Share::hold(std::uint64_t bytes, std::chrono::milliseconds patience,
                               const std::stop_token& stop) {
  if (bytes <= kFreeBytes) bytes = 0;
  if (bytes == bytes_) return true;
  std::unique_lock lock(budget_.mutex_);
  const auto others = [&] { return budget_.counted_ - (budget_.uncounted_ == this ? 0 : bytes_); };
  const auto fits = [&] { return others() + bytes <= budget_.limit_; };
  const auto may_hold = [&] { return fits() || budget_.uncounted_ == nullptr || budget_.uncounted_ == this; };
  ++budget_.waiting_;
  for (std::uint64_t seen = budget_.advances_; !budget_.released_.wait_for(lock, stop, patience, may_hold);
       seen = budget_.advances_) {
    if (stop.stop_requested() || budget_.advances_ == seen) break;
  }
  --budget_.waiting_;
  if (!may_hold()) {
    budget_.has_refused_ = true;
    return false;
  }
  if (fits()) {
    budget_.counted_ = others() + bytes;
    if (budget_.uncounted_ == this) budget_.uncounted_ = nullptr;
  } else {
    budget_.counted_ = others();
    budget_.uncounted_ = this;
  }
  bytes_ = bytes;
  ++budget_.advances_;
  budget_.released_.notify_all();
  return true;
}

void MemoryBudget::Share::note_progress() {
  if (bytes_ == 0) return;
  const std::lock_guard lock(budget_.mutex_);
  ++budget_.advances_;
}

}  // namespace gracetree::remote
