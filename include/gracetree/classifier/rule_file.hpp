// Rules as text: ClassBench rule files, and the lines of `gracetree rules apply`. See docs/rules.md.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

// From a file, what() reads "FILE:LINE: cause" or "FILE: cause".
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One rule of a load. What it leaves out is taken from the table's rule with the same match, if any.
struct RuleLine {
  RuleKey key;
  std::optional<std::uint32_t> action{};  // a new match has action 0
  std::uint32_t version = 0;  // if 0, the old rule's, or the next if the action differs; a new match has 1

  bool operator==(const RuleLine&) const = default;
};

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

  bool operator==(const RuleEdit&) const = default;
};

// The parsers throw InputError.

// A ClassBench rule, such as "@10.0.0.0/8 0.0.0.0/0 0 : 65535 80 : 80 0x06/0xFF".
Match parse_match(std::string_view text);
std::string format_match(const Match& match);

// A line of a rule file: "NUMBER RULE action A version V".
std::string format_rule(const Rule& rule);

// "insert NUMBER RULE [action A]", "replace NUMBER [RULE] [action A]" or "delete NUMBER [RULE]".
RuleEdit parse_edit(std::string_view text);

// A line of a trace, such as "10.1.2.3 167772161 40000 80 6".
Packet parse_packet(std::string_view text);

// The lines of a rule file, "[NUMBER] RULE [action A] [version V]", in order of key. A line with no number
// has that of the line before it, plus `step`. The file may be a pipe, and "-" is standard input.
std::vector<RuleLine> read_rule_file(const std::filesystem::path& file, std::uint32_t step = 1,
                                     const std::function<void(std::uint64_t rules_read)>& progress = {});

}  // namespace gracetree::classifier
