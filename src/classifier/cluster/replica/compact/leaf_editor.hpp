// Puts and erases single rules. Each call leaves a sound list of leaves wherever it is killed, and may then
// be repeated. A shortage throws OutOfRoom.
#pragma once

#include "classifier/cluster/replica/compact/directory.hpp"
#include "classifier/cluster/replica/compact/frozen_leaves.hpp"

namespace gracetree::classifier::compact {

// Throws OutOfRoom unless the status is Status::ok.
void require(Status status);

// A block for the table, or else throws OutOfRoom. It may wait for frees, so the caller is in no section.
Draft allocate(Processor& processor, std::size_t bytes, const Root& root);

class LeafEditor {
 public:
  // `frozen` may be null.
  LeafEditor(Root& root, Directory& directory, Processor& processor, FrozenLeaves* frozen)
      : root_(root), directory_(directory), processor_(processor), frozen_(frozen) {}

  void put(const Rule& rule, std::uint32_t bytes, const PackedDetails* details);
  void erase(const RuleKey& key);
  // Copies the linked leaf and its details, where those lie in closed spans.
  void move(Slot& link, const host::Tidying& plan);
  // As put(), for the entry that has the rule's key and size.
  static void overwrite(Leaf& leaf, unsigned entry, const Rule& rule, FrozenLeaves* frozen) {
    if (frozen != nullptr) frozen->save(leaf, std::uint64_t{1} << entry);
    leaf.bodies[entry].action = rule.action;
    leaf.bodies[entry].version = rule.version;
  }

 private:
  void before_changing(const Leaf& leaf, std::uint64_t entries = FrozenLeaves::kAllEntries) {
    if (frozen_ != nullptr) frozen_->save(leaf, entries);
  }
  void set_details(Slot& slot, const PackedDetails* details, std::uint32_t rule_bytes);
  void split(Leaf& leaf, const RuleKey& coming);
  void merge(Leaf& left, Leaf& right);
  Draft new_leaf(const RuleKey& low, std::uint32_t next_number, Ref next);
  Slot& link_to(const Leaf& leaf) const;

  Root& root_;
  Directory& directory_;
  Processor& processor_;
  FrozenLeaves* const frozen_;
};

}  // namespace gracetree::classifier::compact
