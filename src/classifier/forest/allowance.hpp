// How much of a cluster member's domain its tables' forests may take.
//
// The log promises the heap to rules and their old versions, and a stalled reader keeps a forest from making
// way for them. So forests have room of their own beside the heap, in which the drafted, the live and the
// retired ones of all tables fit together. Only the member's agent makes or retires them. Other domains have
// no such limit.
#pragma once

#include <functional>

#include "classifier/table/layout.hpp"

namespace gracetree::classifier {

// Only a forest with a short LinkLog has a block of this size or less.
inline constexpr std::uint64_t kLargestTinyForest = 64 << 10;

// The part of a member's domain that is not its heap.
std::uint64_t room_for_forests(const Domain& domain);

// The most that one forest may take. That leaves room for its successor.
std::uint64_t largest_forest(const Domain& domain, std::uint64_t rules);
// What all the forests of a member may take, once one for so many rules is among them.
std::uint64_t most_bytes_of_forests(const Domain& domain, std::uint64_t rules);

// The private memory that the plans of all the domain's tables may take together.
std::uint64_t room_for_plans(const Domain& domain);

// Counts a forest from before its block is allocated until it is in its table, or has been given up.
class ForestClaim {
 public:
  ForestClaim(const Table& table, std::uint64_t rules, std::uint64_t bytes);
  ~ForestClaim();
  ForestClaim(const ForestClaim&) = delete;
  ForestClaim& operator=(const ForestClaim&) = delete;

  bool is_granted() const { return granted_; }

 private:
  const Table table_;
  std::uint64_t counted_ = 0;
  bool granted_ = false;
};

// The heap that the table's compiled form takes. It needs no section.
std::uint64_t compiled_form_bytes(const Table& table);

// Calls `retire`, and goes on counting the table's forest until it can be freed. The free may be queued
// behind those with gates up to `behind`.
Status retire_forest(const Table& table, std::uint64_t behind, const std::function<Status()>& retire);

}  // namespace gracetree::classifier
