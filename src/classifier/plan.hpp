// Turns an operator's wishes, which name rules by number, into edits. Each throws InputError if the wish
// does not fit the rules that are there. `numbered` holds the table's rules with the number in question.
#pragma once

#include <optional>
#include <vector>

#include "classifier/rule.hpp"

namespace gracetree::classifier {

// Makes `current` into `matches`, numbered step, 2 * step and so on. Rules that stay keep their actions.
// New rules go in before old ones go out, so that no packet which both sets match is ever unmatched.
std::vector<Edit> plan_load(std::span<const Rule> current, std::span<const Match> matches,
                            std::uint32_t step);

// What is left out stays as it is. A new match goes in before the old one goes out.
std::vector<Edit> plan_replace(std::span<const Rule> numbered, std::uint32_t number,
                               const std::optional<Match>& match, std::optional<std::uint32_t> action);

// `match` is needed only where several rules share the number.
Edit plan_delete(std::span<const Rule> numbered, std::uint32_t number, const std::optional<Match>& match);

}  // namespace gracetree::classifier
