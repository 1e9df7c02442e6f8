// The public values, and the checks of answers that tests, benchmarks and the runner share.
#pragma once

#include <span>

#include "gracetree/classifier/rule.hpp"

namespace gracetree::classifier {

constexpr Rule sealed_rule(const RuleKey& key, std::uint32_t version = 1) {
  return {key, seal(key.number, version), version};
}

// Zero if a lookup's answer is an intact version of self-checking rule `number` (0: that none matched).
constexpr std::uint32_t flaws_in(const Rule* answer, std::uint32_t number) {
  if (answer == nullptr) [[unlikely]]
    return number;
  return (answer->key.number ^ number) | (answer->action ^ seal(number, answer->version));
}

constexpr bool is_sealed_answer(const Rule* answer, std::uint32_t number) {
  return flaws_in(answer, number) == 0;
}

// The same for each of many answers.
inline bool are_sealed_answers(std::span<const Rule* const> answers, const std::uint32_t* numbers) {
  std::uint32_t flaws = 0;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < answers.size(); ++i) flaws |= flaws_in(answers[i], numbers[i]);
  return flaws == 0;
}

// The 1-based position of the first match that holds `packet`, or 0. A linear scan, for checking tables.
inline std::uint32_t first_match(std::span<const Match> matches, const Packet& packet) {
  for (std::size_t i = 0; i < matches.size(); ++i) {
    if (matches[i].contains(packet)) return static_cast<std::uint32_t>(i + 1);
  }
  return 0;
}

// The version in a block that a table published, for an observer of frees. See holds_rule().
inline const Rule& rule_in(const std::byte* block) { return *reinterpret_cast<const Rule*>(block); }

// Spoils a version that is about to be freed, so that a reader who still has it fails is_sealed_answer().
inline void poison(std::byte* block) { reinterpret_cast<Rule*>(block)->action ^= 0xDEAD'BEEF; }

}  // namespace gracetree::classifier
