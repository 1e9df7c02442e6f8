#include "cluster/config/spreadsheet.hpp"

#include <algorithm>
#include <array>

namespace gracetree::cluster {
namespace {

// The English names, and the translations that lack a closing '!' or '?'. The others are known by that shape.
constexpr auto kErrorNames = std::to_array<std::string_view>({"#REF!",       "#VALUE!",
                                                              "#DIV/0!",     "#NAME?",
                                                              "#NUM!",       "#NULL!",
                                                              "#SPILL!",     "#CALC!",
                                                              "#FIELD!",     "#BLOCKED!",
                                                              "#CONNECT!",   "#BUSY!",
                                                              "#UNKNOWN!",   "#PYTHON!",
                                                              "#ERROR!",     "#GETTING_DATA",
                                                              "#N/A",        "#NV",
                                                              "#N/V",        "#N/D",
                                                              "#N/B",        "#I/T",
                                                              "#YOK",        "#AD?",
                                                              "#HIÁNYZIK",   "#NENÍ_K_DISPOZICI",
                                                              "#NEDOSTUPNÝ", "#Н/Д",
                                                              "#Δ/Υ"});

bool is_lower_case(char c) { return c >= 'a' && c <= 'z'; }
bool is_letter(char c) { return is_lower_case(c) || (c >= 'A' && c <= 'Z'); }

}  // namespace

bool is_spreadsheet_error(std::string_view line, std::size_t mark,
                          bool (*begins_with_data)(std::string_view)) {
  const std::string_view comment = line.substr(mark);
  const std::string_view cell = comment.substr(0, comment.find_first_of(" \t"));
  const auto is_named = [&](std::string_view name) {
    return cell == name || (cell.starts_with(name) && !is_letter(cell[name.size()]));
  };
  if (std::ranges::any_of(kErrorNames, is_named)) return true;

  const std::size_t next = comment.find_first_not_of(" \t", cell.size());
  const bool is_last = next == std::string_view::npos;
  const bool tab_follows = !is_last && comment.substr(0, next).find('\t') != std::string_view::npos;
  const bool cell_follows =
      !is_last && (comment[next] == '#' || comment[next] == '"' || begins_with_data(comment.substr(next)));
  // A number that is wider than its column is shown as "###".
  if (cell.size() >= 2 && cell.find_first_not_of('#') == std::string_view::npos) {
    const bool follows_data = line.find_first_not_of(" \t") < mark;
    if (follows_data && line[mark - 1] == '\t' && (is_last || tab_follows)) return true;
    const bool is_aligned = follows_data && !is_last && next > cell.size() + 1;
    return (tab_follows || is_aligned) && cell_follows;
  }
  const bool shouts = cell.size() >= 5 && (cell.ends_with('!') || cell.ends_with('?')) &&
                      std::ranges::none_of(cell, is_lower_case);
  // What is left is a remark such as "#TODO! ask Ops".
  return shouts && (is_last || tab_follows || cell_follows);
}

}  // namespace gracetree::cluster
