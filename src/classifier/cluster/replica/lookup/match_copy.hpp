// A private copy of a live table's rules, hashed by match.
//
// In a table of many tuples, a search for one match probes dozens of them. A load that wants most of the
// matches does better to read the table once. The copy may be wrong only for matches that are edited
// meanwhile.
#pragma once

#include "classifier/forest/scratch.hpp"
#include "gracetree/classifier/table.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::classifier {

struct RulesWithMatch {
  std::optional<Rule> first;  // in order of key
  bool several = false;
};

class MatchCopy {
 public:
  // Nothing unless the copy pays for so many searches, or if memory is short or the index is replaced
  // meanwhile. The caller is in no section.
  static std::optional<MatchCopy> of(const Table& live, std::uint64_t searches, Processor& processor);

  void prefetch(std::span<const Match> matches) const;
  RulesWithMatch find(const Match& match) const;

 private:
  std::size_t home_of(const Match& match) const;
  // The slot that has the match, or else the empty one where it belongs.
  std::size_t slot_for(const Match& match) const;
  void hash_rules();

  Scratch<Rule> rules_;
  Scratch<std::uint32_t> slots_;  // 0, or the index plus 1 of a match's first rule
  std::vector<bool> several_;     // by slot
};

}  // namespace gracetree::classifier
