// What keeps one table from taking the room of the others: its quota, and the reserve for emergencies.
//
// Both begin at FeatureLevel::k0_8. Stored records are judged by these figures, so they must never change.
// journal/quotas.md has the reasons.
#pragma once

#include <algorithm>
#include <atomic>

#include "classifier/cluster/replica/room.hpp"

namespace gracetree::classifier {

// What a quota limits. It follows from the table's present rules, and from nothing in its past.
constexpr std::uint64_t size_of(const Totals& table) { return table.bytes + table.rules * kIndexBytesOfRule; }

inline bool may_use_reserve(const cluster::Record& record, const Conditions& conditions) {
  return conditions.held_rule == HeldRule::kEmergency && conditions.retired_reserve &&
         record.feature_level >= cluster::FeatureLevel::k0_8;
}

// How far emergency changes may take all the tables past the room. One table may take half of it. It is lent
// by what is set aside for old versions, which keeps a quarter, and enough for a small load.
inline std::uint64_t emergency_reserve(const Conditions& conditions) {
  constexpr std::uint64_t kLargest = 32 << 20;  // Half of it holds a new table's first rule, with a counter.
  const std::uint64_t set_aside = conditions.retired_reserve.value_or(0);
  const std::uint64_t kept = std::max(set_aside / 4, kSmallestTable);
  return std::min(set_aside - std::min(set_aside, kept), kLargest);
}

// A number in shared memory that may be absent, as it is in zeroed memory. It changes by one store.
class StoredLimit {
 public:
  std::optional<std::uint64_t> get() const {
    const std::uint64_t stored = one_more_.load(std::memory_order_relaxed);
    return stored != 0 ? std::optional(stored - 1) : std::nullopt;
  }
  void set(std::optional<std::uint64_t> bytes) {
    if (bytes != get()) one_more_ = bytes ? *bytes + 1 : 0;
  }

 private:
  std::atomic<std::uint64_t> one_more_;
};

// In the table's SharedState.
struct StoredLimits {
  bool allow(const Totals& table) const { return size_of(table) <= quota.get().value_or(kNoQuota); }
  std::uint32_t steps_of_rollout() const {
    return static_cast<std::uint32_t>(rollout_steps.get().value_or(0));
  }
  // It may be repeated.
  void note_step(std::uint64_t revision) {
    if (rollout_steps.get() != (revision << 32 | steps_of_rollout()))
      rollout_steps.set(revision << 32 | (steps_of_rollout() + 1));
  }

  StoredLimit quota;
  // While the table is using the reserve: how much of its footprint lies within the room.
  StoredLimit within_room;
  // The revision that ended the table's last rollout. That changed every rule for some hosts, as a load does.
  StoredLimit last_rollout;
  StoredLimit last_abort;  // the same, for one that was aborted
  // Since the last load, the revisions that steps of its rollout gave. It has their count, and above that the
  // low half of the last.
  StoredLimit rollout_steps;
};

}  // namespace gracetree::classifier
