// Rules as text: rule files, and the lines of `gracetree rules apply`. See docs/reference/rule-syntax.md.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

// One rule of a load. What it leaves out is taken from the table's rule with the same match, if any.
struct RuleLine {
  RuleKey key;
  std::optional<std::uint32_t> action{};  // a new match has action 0
  std::uint32_t version = 0;  // if 0, the old rule's, or the next if the action differs; a new match has 1
  Details details{};          // never taken from the old rule

  bool operator==(const RuleLine&) const = default;
};

// A copy of a rule that a table gave, with its details.
inline RuleLine line_of(const Rule& rule_in_table) {
  return {rule_in_table.key, rule_in_table.action, rule_in_table.version, Details::of(rule_in_table)};
}

// An edit that names its rule by number. It is resolved at its place in the log, so what it leaves out is
// never taken from a stale copy.
struct RuleEdit {
  // kInsert, kReplace or kErase.
  Operation operation = Operation::kReplace;
  std::uint32_t number = 0;
  // An insertion needs it. A replacement gives it to the only rule with the number, unless a rule has both
  // already. An erasure needs it only if several rules share the number.
  std::optional<Match> match{};
  std::optional<std::uint32_t> action{};   // by default the old one, or 0
  std::optional<std::uint32_t> version{};  // at least 1; by default the next
  std::optional<std::uint32_t> bytes{};    // of the new block; by default the old one's, or kMinRuleBytes
  // The terms of a wide match, and notes. A replacement keeps the notes that these do not state.
  Details details{};
  // Refuses the whole change if a change after this revision has inserted, replaced or deleted a rule with
  // the number, or was a load or a rollback. See docs/reference/rule-syntax.md.
  std::optional<std::uint64_t> if_unchanged_since{};

  bool operator==(const RuleEdit&) const = default;
};

// The parsers throw InputError.

// A match that is not wide, such as "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF" or
// "src 10.0.0.0/8 proto tcp dport 80".
Match parse_match(std::string_view text);
// These two have no details to print. They give a wide match as its name, which the parsers refuse.
std::string format_match(const Match& match);
std::string format_rule(const Rule& rule);

// Any line of a rule file, such as "7 dst 2001:db8::/48 sport 53,123 action 0". With no number, it has 0.
RuleLine parse_rule_line(std::string_view text);
// With kColumns a match is in ClassBench's columns wherever they can hold it. With kWords it is in words,
// unless no words give the very same Match, as for a part of a protocol's bits.
enum class RuleForm : std::uint8_t { kColumns, kWords };
std::string format_rule_line(const RuleLine& line);
std::string format_rule_line(const RuleLine& line, RuleForm form);

// "insert NUMBER RULE [action A]", "replace NUMBER [RULE] [action A]" or "delete NUMBER [RULE]". Each may end
// with "if-unchanged-since REVISION".
RuleEdit parse_edit(std::string_view text);
std::string format_edit(const RuleEdit& edit);

// A line of an IPv4 trace, such as "10.1.2.3 167772161 40000 80 6". Up to two more numbers are ignored.
Packet parse_packet(std::string_view text);
// Any packet, as those five columns, as words, or as both: "::1 ::2 40000 80 6 tcp-flags syn length 60".
WidePacket parse_wide_packet(std::string_view text);

// The lines of a rule file, "[NUMBER] RULE [action A] [version V]", in order of key. A line with no number
// has that of the line before it, plus `step`. The file may be a pipe, and "-" is standard input.
std::vector<RuleLine> read_rule_file(const std::filesystem::path& file, std::uint32_t step = 1,
                                     const std::function<void(std::uint64_t rules_read)>& progress = {});

}  // namespace gracetree::classifier
