#include "cluster/config/spreadsheet.hpp"

#include <algorithm>
#include <array>

namespace gracetree::cluster {
namespace {

// The English names, and the translations that lack capitals or a closing '!' or '?'. The others are known by
// that shape.
// clang-format off
constexpr auto kErrorNames = std::to_array<std::string_view>({
    "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!", "#SPILL!", "#CALC!", "#FIELD!", "#BLOCKED!",
    "#CONNECT!", "#BUSY!", "#UNKNOWN!", "#PYTHON!", "#ERROR!", "#GETTING_DATA", "#N/A",
    "#A SWI/TIRHI", "#AD?", "#AYIKHO", "#DIHEGERZ", "#E/E", "#Ga e teng", "#HA E TENG", "#HIÁNYZIK", "#I/T",
    "#M/E", "#N/B", "#N/D", "#N/DISP", "#N/V", "#NEDOSTUPNÝ", "#NENÍ_K_DISPOZICI", "#NEP", "#NV", "#Nom?",
    "#SAKNAS", "#YOK", "#Δ/Υ", "#Н/Д", "#НД", "#НЕП", "#Қ/Ж", "#ዝ/አ"});
// clang-format on

bool is_lower_case(char c) { return c >= 'a' && c <= 'z'; }
// In UTF-8, the alphabets lie between the no-break space and the other spaces and punctuation.
bool begins_letter(unsigned char c) {
  return is_lower_case(static_cast<char>(c)) || (c >= 'A' && c <= 'Z') || (c > 0xC2 && c < 0xE2);
}

// French has a space before the closing mark, as in "#REF !".
std::string_view first_cell(std::string_view text) {
  const std::size_t end = std::min(text.find_first_of(" \t"), text.size());
  const std::string_view next = text.substr(end, text.find_first_of(" \t", end + 1) - end);
  return text.substr(0, next == " !" || next == " ?" ? end + next.size() : end);
}

}  // namespace

bool is_spreadsheet_error(std::string_view line, std::size_t mark,
                          bool (*begins_with_data)(std::string_view)) {
  const std::string_view comment = line.substr(mark);
  const std::string_view cell = first_cell(comment);
  const auto is_named = [&](std::string_view name) {
    return comment == name ||
           (comment.starts_with(name) && !begins_letter(static_cast<unsigned char>(comment[name.size()])));
  };
  if (std::ranges::any_of(kErrorNames, is_named)) return true;

  const std::size_t next = comment.find_first_not_of(" \t", cell.size());
  const bool is_last = next == std::string_view::npos;
  const bool tab_follows = !is_last && comment.substr(0, next).find('\t') != std::string_view::npos;
  const bool cell_follows =
      !is_last && (comment[next] == '#' || comment[next] == '"' || begins_with_data(comment.substr(next)));
  const bool follows_data = line.find_first_not_of(" \t") < mark;
  const bool follows_cell = follows_data && line[mark - 1] == '\t';
  // A number that is wider than its column is shown as "###".
  if (cell.size() >= 2 && cell.find_first_not_of('#') == std::string_view::npos) {
    if (follows_cell && (is_last || tab_follows)) return true;
    const bool is_aligned = follows_data && !is_last && next > cell.size() + 1;
    return (tab_follows || is_aligned) && cell_follows;
  }
  if (cell.size() < 3 || std::ranges::any_of(cell, is_lower_case)) return false;
  const bool is_word = begins_letter(static_cast<unsigned char>(cell[1]));
  if (is_word && follows_cell && tab_follows && cell_follows) return true;
  // This is Nynorsk for #N/A, and a likely remark too.
  if (cell == "#IT") return tab_follows || (follows_cell && is_last);
  const bool shouts = cell.size() >= 5 && (cell.ends_with('!') || cell.ends_with('?'));
  // What is left is a remark such as "#TODO! ask Ops".
  return shouts && (is_last || tab_follows || cell_follows);
}

}  // namespace gracetree::cluster
