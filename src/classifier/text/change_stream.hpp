// Groups the lines of `gracetree rules apply` into changes. docs/reference/rule-syntax.md gives the form.
//
// One line that cannot be read never lets part of a change through, and never alters the count of changes.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "classifier/text/lines.hpp"

namespace gracetree::classifier {

struct StreamedChange {
  std::vector<RuleEdit> edits;
  std::string fault;  // If not empty, why the change is refused.
};

// Calls `visit` for each change, in order, as soon as its lines are known. Throws InputError only if the file
// cannot be read.
void for_each_change(LineBlocks& blocks, const std::function<void(const StreamedChange&)>& visit);

}  // namespace gracetree::classifier
