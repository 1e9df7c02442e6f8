// Tells a comment from a spreadsheet's failed cell, since both begin with '#'.
#pragma once

#include <string_view>

namespace gracetree::cluster {

inline constexpr const char* kSpreadsheetError =
    "a cell holds a spreadsheet's error, such as #N/A or #REF!; if it is a comment, put a space after the #";

/// `mark` is the place of the line's first '#'. `begins_with_data` says whether a text begins like a
/// cell of this kind of file, and not like a remark.
bool is_spreadsheet_error(std::string_view line, std::size_t mark,
                          bool (*begins_with_data)(std::string_view));

}  // namespace gracetree::cluster
