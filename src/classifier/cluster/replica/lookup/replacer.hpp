// The short way for the main job: a run of single replacements by the table's only writer.
//
// It keeps the turn for the whole run, and finds each rule once. A rule that is alone with its number needs
// no more judging, since its replacement keeps the size. Everything else goes through Judge and Writer.
#pragma once

#include "classifier/cluster/records/record.hpp"
#include "classifier/write/editor.hpp"

namespace gracetree::classifier {

// It lasts within one read section, and while it does nothing else may change the table.
class Replacer {
 public:
  Replacer(const Table& table, Processor& processor)
      : table_(table), turn_(table, processor, Grip::kFirm, {}, 0) {
    if (turn_) editor_.emplace(table, turn_, processor);
    ready_ = turn_ && editor_->begin_run();
  }

  // Calls `announce(before, after)` and makes the edit. Nothing if it must go the long way.
  template <typename Announce>
  std::optional<Status> replace(const Conditions& conditions, const RuleEdit& edit, const Terms& terms,
                                Announce announce) {
    Place place;
    const Rule* const before =
        ready_ ? editor_->find_only(edit.number, edit.match.has_value(), terms, place) : nullptr;
    if (before == nullptr || !conditions.allows(table_.bytes_of(*before))) return std::nullopt;
    if (edit.match && details_of(*before) != nullptr) return std::nullopt;
    const Rule after = replaced(*before, edit);
    const bool same_match = !edit.match || *edit.match == before->key.match;
    announce(*before, after);
    return editor_->replace(place, after, same_match, terms);
  }

  std::uint64_t revision() const { return editor_->revision(); }

 private:
  const Table& table_;
  Turn turn_;
  std::optional<Editor> editor_;
  bool ready_ = false;
};

}  // namespace gracetree::classifier
