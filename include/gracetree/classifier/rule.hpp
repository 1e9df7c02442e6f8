// Rules and edits of rules: the values that the rest of the classifier passes around.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <tuple>

#include "gracetree/classifier/details.hpp"

namespace gracetree::classifier {

// Names one of a cluster's tables for good: no other table ever has the same id.
using TableId = std::uint32_t;
inline constexpr TableId kMainTable = 0;
inline constexpr std::string_view kMainTableName = "main";
inline constexpr std::size_t kMaxNamedTables = 10'000;  // beside `main`; 256 until `upgrade finish`
inline constexpr std::size_t kMaxTableNameBytes = 63;

// What names a rule in a table.
struct RuleKey {
  std::uint32_t number = 0;  // the priority, from 1 (the highest) to kMaxRuleNumber
  Match match = {};

  // The same key, in the form in which a table stores and compares it.
  constexpr RuleKey canonical() const { return {number, match.canonical()}; }
  auto operator<=>(const RuleKey&) const = default;
};

// Whether rule `a` wins a packet that both match: the lower number does, and between equal numbers the
// narrower rule. The order is total, so that replicas agree.
constexpr bool precedes(const RuleKey& a, const RuleKey& b) {
  const auto order = [](const RuleKey& key) {
    const Match::Narrowness by = key.match.narrowness();
    return std::tuple(key.number, -by.prefix_bits, by.more_ports, -by.protocol_mask, -by.flags_mask,
                      -by.other_terms, key.match);
  };
  return order(a) < order(b);
}

inline constexpr std::uint32_t kMaxRuleNumber = 0xFFFF'FFFE;

// One version of one rule. It never changes once published; its block may hold more bytes after it.
struct Rule {
  RuleKey key = {};
  std::uint32_t action = 0;   // the application's verdict
  std::uint32_t version = 0;  // 1 when inserted, and one more with each replacement; skips 0

  // Names this version to the external checker. Unique where rule numbers are.
  constexpr std::uint64_t tag() const { return std::uint64_t{key.number} << 32 | version; }

  bool operator==(const Rule&) const = default;
};

inline constexpr std::uint32_t kMinRuleBytes = 64;
inline constexpr std::uint32_t kMaxRuleBytes = 1 << 20;

// The details of a rule that a table gave, or null if it has none. They lie in its block, and are good for as
// long as the rule is. A copy of a Rule has no block, and must not be given.
const PackedDetails* details_of(const Rule& rule_in_table) noexcept;

// The size of a rule's block if `bytes` were asked for. The details follow its first kMinRuleBytes.
constexpr std::uint32_t block_bytes(std::uint32_t bytes, const PackedDetails* details) {
  return details == nullptr ? bytes : std::max(bytes, kMinRuleBytes + details->size());
}

// The action of a self-checking rule: a reader can tell from it that number and version belong together.
constexpr std::uint32_t seal(std::uint32_t number, std::uint32_t version) {
  return number * 0x9E37'79B1U + version * 0x85EB'CA6BU + 1;
}

enum class Operation : std::uint8_t {
  kInsert = 1,   // add the rule, unless its key is there
  kReplace = 2,  // publish the next version, with `action`
  kReissue = 3,  // publish the next version, with the action that seal() gives it
  kErase = 4,
};

// How a replacement or an erasure names its rule.
enum class Target : std::uint8_t {
  kKey,
  kNumber,              // the only rule with key.number; key.match is ignored
  kNumberWithNewMatch,  // the same, and the new version has key.match
  kKeyOrNumber,         // as kKey if a rule has the key, or else as kNumberWithNewMatch; what text means
};

struct Edit {
  Operation operation = Operation::kInsert;
  RuleKey key = {};
  std::uint32_t action = 0;
  std::uint32_t bytes = kMinRuleBytes;  // the size of the new version, kMinRuleBytes to kMaxRuleBytes
  std::uint32_t version = 0;            // of the new version; 0 for the next in order
  Target target = Target::kKey;
  Details details = {};  // a replacement keeps the notes that these do not state

  // Whether the operation, target, key and size are in range, and a new wide match has its terms.
  constexpr bool valid() const {
    const bool gives_match = operation == Operation::kInsert || may_change_match();
    const bool has_terms = details && details->has_match();
    const bool terms_fit =
        gives_match || (has_terms && target == Target::kKey) ? details.go_with(key.match) : !has_terms;
    return terms_fit && target <= Target::kKeyOrNumber && operation >= Operation::kInsert &&
           operation <= Operation::kErase && key.match.valid() && key.number >= 1 &&
           key.number <= kMaxRuleNumber && bytes >= kMinRuleBytes && bytes <= kMaxRuleBytes;
  }

  constexpr bool may_change_match() const { return target >= Target::kNumberWithNewMatch; }

  // Whether the edit publishes a new version over an old one.
  constexpr bool replaces() const {
    return operation == Operation::kReplace || operation == Operation::kReissue;
  }

  // The version that this edit publishes over version `previous` (0: over none).
  constexpr Rule result(std::uint32_t previous) const {
    const std::uint32_t next = version != 0 ? version : previous % UINT32_MAX + 1;
    return {key.canonical(), operation == Operation::kReissue ? seal(key.number, next) : action, next};
  }

  bool operator==(const Edit&) const = default;
};

}  // namespace gracetree::classifier
