// Judges a change against a table, and turns its edits, which name rules by number, into exact ones.
//
// The verdict follows from the table's rules, their declared sizes and the record, and from nothing that is
// one member's own. So every replica reaches the same one.
#pragma once

#include <map>
#include <vector>

#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

class Judge {
 public:
  explicit Judge(RuleStore& store) : store_(store) {}

  // A verdict of no cause has the revision from before the change. The caller is in a batch, and has
  // the table's sizes if the record is judged by them.
  cluster::Verdict judge(const Conditions& conditions, std::span<const RuleEdit> edits,
                         const std::optional<BlockSizes>& sizes);

  // The last change, if it passed.
  JudgedChange change() const { return {edits_, steps_, totals_}; }
  // The table's sizes after that change, if they were given.
  const std::optional<BlockSizes>& sizes() const { return sizes_; }

 private:
  bool fits(const Conditions& conditions, const Totals& before, const std::optional<BlockSizes>& sizes) const;
  Rejection resolve(const Conditions& conditions, const RuleEdit& edit);
  std::optional<NewRule> find(const RuleKey& key) const;
  Rejection find_only(std::uint32_t number, std::optional<NewRule>& found);
  void note(const std::optional<NewRule>& before, const std::optional<NewRule>& after);
  void merge_edits();
  std::uint32_t& last_edit_like(const RuleEdit& edit);

  RuleStore& store_;
  // As the edits so far leave them.
  Totals totals_;
  std::optional<BlockSizes> sizes_;
  std::optional<BlockSizes> with_old_;  // and with the versions that they unlink
  std::uint64_t undeclared_ = 0;        // the bytes that the writer did not count against the cap

  std::vector<std::uint32_t> last_edits_;              // by a hash of the number
  bool more_follow_ = false;                           // that may have the number of the edit in hand
  std::map<RuleKey, std::optional<NewRule>> earlier_;  // what the change's earlier edits left under a key
  std::size_t repeats_ = 0;                            // edits of a version that the change itself made
  std::vector<Edit> edits_;
  std::vector<Step> steps_;
};

}  // namespace gracetree::classifier
