// A table's quota, and the other limits that it keeps beside its rules. All begin at FeatureLevel::k0_8.
#pragma once

#include <atomic>

#include "classifier/cluster/replica/capacity.hpp"

namespace gracetree::classifier {

// A number in shared memory that may be absent, as it is in zeroed memory. It changes by one store.
class StoredLimit {
 public:
  std::optional<std::uint64_t> get() const {
    const std::uint64_t stored = one_more_.load(std::memory_order_relaxed);
    return stored != 0 ? std::optional(stored - 1) : std::nullopt;
  }
  void set(std::optional<std::uint64_t> bytes) {
    // Release: keeps the stores in program order, for a successor.
    if (bytes != get()) one_more_.store(bytes ? *bytes + 1 : 0, std::memory_order_release);
  }

 private:
  std::atomic<std::uint64_t> one_more_;
};

// In the table's SharedState.
struct StoredLimits {
  bool allow(std::uint64_t size) const { return size <= quota.get().value_or(kNoQuota); }
  std::uint32_t steps_of_rollout() const {
    return static_cast<std::uint32_t>(rollout_steps.get().value_or(0));
  }
  // It may be repeated.
  void note_step(std::uint64_t revision) {
    if (rollout_steps.get() != (revision << 32 | steps_of_rollout()))
      rollout_steps.set(revision << 32 | (steps_of_rollout() + 1));
  }

  StoredLimit quota;
  // While the table is using the reserve: how much of its size lies within the room.
  StoredLimit within_room;
  // The revision that ended the table's last rollout. That changed every rule for some hosts, as a load does.
  StoredLimit last_rollout;
  StoredLimit last_abort;  // the same, for one that was aborted
  // Since the last load, the revisions that steps of its rollout gave. It has their count, and above that the
  // low half of the last.
  StoredLimit rollout_steps;
};

}  // namespace gracetree::classifier
