// Judges a change against a table, and turns its edits, which name rules by number, into exact ones.
//
// The verdict follows from the table's rules, their declared sizes and the record, and from nothing that is
// one member's own. So every replica reaches the same one.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "classifier/cluster/replica/rule_store.hpp"

namespace gracetree::classifier {

class Judge {
 public:
  explicit Judge(RuleStore& store) : store_(store) {}

  // A verdict of no cause has the revision from before the change, and says nothing of the room. The caller
  // is in a batch, and has the table's sizes once those are counted.
  cluster::Verdict judge(const Conditions& conditions, std::span<const RuleEdit> edits,
                         const std::optional<BlockSizes>& sizes);

  // The last change, if it passed.
  JudgedChange change() const { return {edits_, steps_, totals_}; }
  // The table's sizes after that change, if they were given.
  std::optional<BlockSizes>& sizes() { return sizes_; }

 private:
  // The change's edits of one number, and now and then of others that found no place of their own.
  struct Namesakes {
    std::uint32_t number = 0;  // 0 in a free place
    std::uint32_t last = 0;
    std::uint32_t noted : 1 = 0;     // whether earlier_ has any of them
    std::uint32_t repeats : 31 = 0;  // edits of a version that the change itself made
  };

  // The bytes that the writer did not count against the cap.
  std::uint64_t undeclared(const Conditions& conditions) const {
    return beyond_assumed_ - std::min<std::uint64_t>(beyond_assumed_, conditions.counted_beyond);
  }
  Rejection resolve(const Conditions& conditions, const RuleEdit& edit);
  bool was_edited(const RuleKey& key) const { return own_->noted != 0 && earlier_.keys.contains(key); }
  std::optional<NewRule> find(const RuleKey& key) const;
  Rejection find_only(std::uint32_t number, std::optional<NewRule>& found);
  void note(const std::optional<NewRule>& before, const std::optional<NewRule>& after);
  void merge_edits();
  Namesakes* first_place_of(std::uint32_t number);
  Namesakes& namesakes_of(std::uint32_t number);

  RuleStore& store_;
  // As the edits so far leave them.
  Totals totals_;
  std::optional<BlockSizes> sizes_;
  std::uint64_t beyond_assumed_ = 0;  // what the kept blocks have beyond Conditions::assumed_block

  std::vector<Namesakes> namesakes_;
  Namesakes* own_ = nullptr;  // those of the edit in hand
  bool more_follow_ = false;  // among them
  struct Earlier {
    std::set<RuleKey> keys;                 // that were edited
    std::map<RuleKey, NewRule> rules;       // that are left under those keys
    std::set<std::uint32_t> whole_numbers;  // all of whose stored rules are known to be among the keys
  } earlier_;
  std::uint32_t most_repeats_ = 0;
  std::vector<Edit> edits_;
  std::vector<Step> steps_;
};

}  // namespace gracetree::classifier
