// Building a table's next set of rules in the background, for Writer::switch_to().
//
//   TableBuilder next(table, rules.size());
//   next.add(rules);
//   writer.switch_to(next);
//
// Lookups and edits go on meanwhile. A builder that is destroyed or killed before the switch leaves nothing.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "gracetree/classifier/table.hpp"

namespace gracetree::classifier {

struct NewRule {
  Rule rule;                            // its version is at least 1
  std::uint32_t bytes = kMinRuleBytes;  // the size of its block, unless the details need more
  Details details = {};
};

struct BuildOptions {
  unsigned threads = 0;     // the most processors that build; 0 for one a housekeeping core, up to 32
  std::uint64_t bytes = 0;  // of all the rules' blocks, if known: that much is taken at once, on huge pages
};

// Thrown by a builder when the heap, or the file system under it, has no room.
class OutOfRoom : public Error {
 public:
  using Error::Error;
};

// The builder has threads of its own, so any thread may call it, publish it or destroy it.
class TableBuilder {
 public:
  // For up to `rules` rules. Throws OutOfRoom, or Error if the domain has no room for another processor.
  TableBuilder(const Table& table, std::uint64_t rules, const BuildOptions& options = {});
  ~TableBuilder();
  TableBuilder(const TableBuilder&) = delete;
  TableBuilder& operator=(const TableBuilder&) = delete;

  // Copies the rules for the builder's threads, waiting if those are far behind. Several threads may call it
  // at once. Of rules with one key, the one with the highest version stays, then action, then size.
  // Throws Error for a rule that is not valid or is one too many, and OutOfRoom.
  void add(std::span<const NewRule> rules);
  // Waits for all that was added; nothing more may be. Gives the rules and their bytes. Throws as add() does.
  Totals finish();

  // After finish(): fills `found` with the rules that have exactly this match, in order of key. Until the
  // switch, the caller may change their actions and versions.
  void find_matching(const Match& match, std::vector<Rule*>& found);

 private:
  friend struct TableAccess;
  friend class Writer;
  bool needs_cluster() const;

  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace gracetree::classifier
