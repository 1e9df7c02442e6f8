#include "classifier/plan.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "classifier/input.hpp"

namespace gracetree::classifier {
namespace {

const Rule* with_match(std::span<const Rule> rules, const std::optional<Match>& match) {
  const auto found =
      std::find_if(rules.begin(), rules.end(), [&](const Rule& rule) { return rule.key.match == match; });
  return found != rules.end() ? &*found : nullptr;
}

const Rule& only(std::span<const Rule> numbered, std::uint32_t number) {
  if (numbered.empty()) throw InputError(fmt::format("there is no rule {}", number));
  if (numbered.size() > 1) {
    throw InputError(
        fmt::format("{} rules have number {}; give the match of the one that you mean, such as \"{}\"",
                    numbered.size(), number, format_match(numbered.front().key.match)));
  }
  return numbered.front();
}

}  // namespace

std::vector<Edit> plan_load(std::span<const Rule> current, std::span<const Match> matches,
                            std::uint32_t step) {
  if (step == 0 || matches.size() > kMaxRuleNumber / step) {
    throw InputError(fmt::format("{} rules in steps of {} do not fit the numbers 1 to {}", matches.size(),
                                 step, kMaxRuleNumber));
  }
  std::vector<bool> present(matches.size());
  std::vector<Edit> erasures;
  for (const Rule& rule : current) {
    const std::uint32_t index = rule.key.number / step - 1;
    if (rule.key.number % step == 0 && index < matches.size() && matches[index] == rule.key.match) {
      present[index] = true;
    } else {
      erasures.push_back({Operation::kErase, rule.key});
    }
  }
  std::vector<Edit> edits;
  for (std::uint32_t index = 0; index < matches.size(); ++index) {
    if (!present[index]) edits.push_back({Operation::kInsert, {(index + 1) * step, matches[index]}});
  }
  edits.insert(edits.end(), erasures.begin(), erasures.end());
  return edits;
}

std::vector<Edit> plan_replace(std::span<const Rule> numbered, std::uint32_t number,
                               const std::optional<Match>& match, std::optional<std::uint32_t> action) {
  const Rule* same = with_match(numbered, match);
  const Rule& old = same != nullptr ? *same : only(numbered, number);
  const std::uint32_t new_action = action.value_or(old.action);
  if (same != nullptr || !match) return {{Operation::kReplace, old.key, new_action}};
  return {
      {Operation::kInsert, {number, *match}, new_action, kMinRuleBytes, Edit{}.result(old.version).version},
      {Operation::kErase, old.key}};
}

Edit plan_delete(std::span<const Rule> numbered, std::uint32_t number, const std::optional<Match>& match) {
  const Rule* rule = match ? with_match(numbered, match) : &only(numbered, number);
  if (rule == nullptr) throw InputError(fmt::format("there is no rule {} with that match", number));
  return {Operation::kErase, rule->key};
}

}  // namespace gracetree::classifier
