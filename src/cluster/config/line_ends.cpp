#include "cluster/config/line_ends.hpp"

#include <algorithm>

namespace gracetree::cluster {
namespace {

bool holds_record(std::string_view text) {
  const std::size_t first = text.find_first_not_of(" \t\r");
  return first != std::string_view::npos && text[first] != '#';
}

bool record_follows(std::string_view text, std::string_view end) {
  for (std::size_t at = 0; (at = text.find(end, at)) != std::string_view::npos;) {
    at += end.size();
    if (holds_record(text.substr(at))) return true;
  }
  return false;
}

}  // namespace

void end_lines_at_carriage_returns(std::string& text, std::size_t count) {
  for (std::size_t at = 0; (at = text.find('\r', at)) < std::min(count, text.size()); ++at) {
    if (text[at + 1] != ' ' && text[at + 1] != '\t') text[at] = '\n';
  }
}

std::optional<std::string_view> without_carriage_returns(std::string_view line) {
  if (const std::size_t before = line.rfind('\r', line.find_first_not_of(" \t\r")); before != line.npos)
    line.remove_prefix(before + 1);
  if (record_follows(line, "\r")) return std::nullopt;
  return line.substr(0, line.find('\r'));
}

bool hides_line(std::string_view remark) {
  constexpr std::string_view kEnds[] = {"\v", "\f", "\xC2\x85", "\xE2\x80\xA8", "\xE2\x80\xA9"};
  return std::ranges::any_of(kEnds, [&](std::string_view end) { return record_follows(remark, end); });
}

}  // namespace gracetree::cluster
