// A compact table as it was at one moment, which another thread reads once while the applier edits it.
//
// - Before the applier changes or frees an entry that is yet to be read, it saves the entry's rule here. So
//   the private memory grows with the rules that are edited ahead of the reader, and not with the table.
// - Each leaf of that moment has a page. The page's lock is held to read the leaf's unsaved entries, which
//   the applier leaves alone. A leaf that has none may have been freed, and is not touched.
#pragma once

#include <mutex>

#include "classifier/cluster/replica/compact/layout.hpp"

namespace gracetree::classifier::compact {

class FrozenLeaves {
 public:
  static constexpr std::uint64_t kAllEntries = (std::uint64_t{1} << Leaf::kRules) - 1;

  // `leaves` are in order. This reads none of them.
  FrozenLeaves(Domain domain, std::span<const Leaf* const> leaves);

  // These two are for the applier. Bit i of `entries` stands for entry i.
  void save(const Leaf& leaf, std::uint64_t entries);
  // Before the whole table is freed.
  void save_all();

  void read(const RuleVisitor& visit);

 private:
  struct Page {
    const Leaf* leaf = nullptr;
    std::atomic<std::uint64_t> unsaved = kAllEntries;  // Written under the lock.
    std::vector<ImageRule> rules;
  };

  // Where the search for the leaf's page ends. It has 0 if the leaf is a later one.
  std::uint32_t& slot_of(const Leaf* leaf);
  std::mutex& lock_of(const Page& page) { return locks_[(&page - pages_.data()) / 64 % locks_.size()]; }
  void save(Page& page, std::uint64_t entries);
  void take(Page& page, std::uint64_t entries, std::vector<ImageRule>& out) const;

  const Domain domain_;
  std::vector<Page> pages_;
  std::vector<std::uint32_t> slots_;  // a hash table of the pages' indexes, plus 1
  std::array<std::mutex, 64> locks_;
};

}  // namespace gracetree::classifier::compact
