// Synthetic rule sets of any size. Rule i, and a packet that it wins, are pure functions of the seed.
//
// Rules come in families of thirty. policy.hpp has those of Style::kPolicy. Otherwise each family has its own
// pair of /24 networks, and holds:
//   members 0-26   exact 5-tuples
//   members 27-28  a port range on one address pair, and a /28 prefix on one port. They overlap each other
//                  and some exact rules, and which of the two comes first alternates between families
//   member 29      the two /24 networks, over all the others
// Rule i is member i / families of family i % families, and has number i + 1.
#pragma once

#include <array>
#include <bit>

#include "classifier/generate/policy.hpp"
#include "classifier/hash.hpp"
#include "classifier/index/tuple.hpp"
#include "classifier/rule.hpp"

namespace gracetree::classifier {

struct RuleBytes {
  std::uint32_t min = 256;
  std::uint32_t max = 256;  // sizes are log-uniform when this is above `min`

  // The size for a draw. Any numbers will do for draws, such as a counter.
  std::uint32_t at(std::uint64_t draw) const;
  bool operator==(const RuleBytes&) const = default;
};

enum class Style : std::uint8_t { kFlows, kPolicy };

struct GeneratorSpec {
  std::uint64_t seed = 0;
  std::uint32_t rules = 0;  // a multiple of Generator::kFamilySize, at least Generator::kMinRules
  RuleBytes rule_bytes;
  Style style = Style::kFlows;

  bool operator==(const GeneratorSpec&) const = default;
};

class Generator {
 public:
  static constexpr std::uint32_t kFamilySize = 30;
  static constexpr std::uint32_t kMinRules = 2 * kFamilySize;

  // Throws std::invalid_argument if the spec is impossible.
  explicit Generator(const GeneratorSpec& spec);

  const GeneratorSpec& spec() const { return spec_; }
  std::uint32_t size() const { return spec_.rules; }

  // A packet whose right answer is rule number(index). It reads no table.
  Packet packet(std::uint32_t index) const;
  // The same for many rules, and several times faster.
  void packets(std::span<const std::uint32_t> indexes, std::span<Packet> out) const noexcept;

  static constexpr std::uint32_t number(std::uint32_t index) { return index + 1; }
  RuleKey key(std::uint32_t index) const;

  // The size of the first version of a rule.
  std::uint32_t bytes(std::uint32_t index) const { return spec_.rule_bytes.at(salt_ + index); }

  // The edit that gives a rule its next version, of the size for `draw`. It reads no table.
  Edit replacement(std::uint32_t index, std::uint64_t draw) const {
    return {Operation::kReissue, key(index), 0, spec_.rule_bytes.at(draw)};
  }

  // The same, but the new version has another match, which `draw` picks. It still wins its packet, and no
  // other rule's. A table that gets such edits needs Target::kNumber in those of replacement().
  Edit rematch(std::uint32_t index, std::uint64_t draw) const;

  // The four tuples that the rules of Style::kFlows fall into, in order of priority.
  static std::span<const Tuple> tuples();

 private:
  PacketWords words(std::uint32_t index) const;
  PolicyRule in_policy(std::uint32_t index) const { return {salt_, index % families_, index / families_}; }

  GeneratorSpec spec_;
  std::uint64_t salt_;
  std::uint32_t families_;
  std::uint32_t reciprocal_;  // of families_, scaled by 2^32
};

}  // namespace gracetree::classifier
