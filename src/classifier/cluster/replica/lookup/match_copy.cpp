#include "classifier/cluster/replica/lookup/match_copy.hpp"

#include "classifier/bulk_sections.hpp"
#include "classifier/index/number_index.hpp"
#include "classifier/table/layout.hpp"

namespace gracetree::classifier {
namespace {

constexpr std::uint64_t kMostCopied = 1 << 24;  // A forest's draft of so many takes far more memory.
constexpr std::uint64_t kCopiesForASearch = 16;
constexpr std::uint64_t kRulesInSection = 4096;
constexpr std::size_t kRulesAhead = 16;

bool has_many_tuples(const Table& table, Processor& processor) {
  const Guard section(processor);
  const Index index = table.index();
  return index && index.sifts();
}

}  // namespace

std::optional<MatchCopy> MatchCopy::of(const Table& live, std::uint64_t searches, Processor& processor) try {
  const std::uint64_t rules = live.totals().rules;
  if (rules > std::min(kMostCopied, searches * kCopiesForASearch) || !has_many_tuples(live, processor))
    return std::nullopt;
  MatchCopy copy;
  copy.rules_.reserve(rules + kRulesInSection);
  const auto parts = static_cast<std::uint32_t>(rules / kRulesInSection + 1);
  std::optional<std::uint64_t> first_index;
  std::vector<Rule> some;
  BulkSections sections(processor);
  for (std::uint32_t part = 0; part < parts; ++part) {
    some.clear();
    const Guard section = sections.enter();
    const std::uint64_t index = live.scan(part, parts, some);
    if (std::exchange(first_index, index).value_or(index) != index) return std::nullopt;
    copy.rules_.insert(copy.rules_.end(), some.begin(), some.end());
  }
  copy.hash_rules();
  return copy;
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

void MatchCopy::hash_rules() {
  slots_.assign(std::bit_ceil(2 * rules_.size() + 1), 0);
  several_.resize(slots_.size());
  for (std::uint32_t index = 0; index < rules_.size(); ++index) {
    if (index + kRulesAhead < rules_.size())
      __builtin_prefetch(&slots_[home_of(rules_[index + kRulesAhead].key.match)]);
    const RuleKey& key = rules_[index].key;
    const std::size_t at = slot_for(key.match);
    std::uint32_t& slot = slots_[at];
    if (slot != 0 && rules_[slot - 1].key != key) several_[at] = true;
    if (slot == 0 || key < rules_[slot - 1].key) slot = index + 1;
  }
}

std::size_t MatchCopy::home_of(const Match& match) const { return hash_of({0, match}) & (slots_.size() - 1); }

std::size_t MatchCopy::slot_for(const Match& match) const {
  std::size_t at = home_of(match);
  while (slots_[at] != 0 && rules_[slots_[at] - 1].key.match != match) at = (at + 1) & (slots_.size() - 1);
  return at;
}

void MatchCopy::prefetch(std::span<const Match> matches) const {
  for (const Match& match : matches) __builtin_prefetch(&slots_[home_of(match)]);
  for (const Match& match : matches) {
    if (const std::uint32_t slot = slots_[home_of(match)]; slot != 0) __builtin_prefetch(&rules_[slot - 1]);
  }
}

RulesWithMatch MatchCopy::find(const Match& match) const {
  const std::size_t at = slot_for(match);
  return slots_[at] != 0 ? RulesWithMatch{rules_[slots_[at] - 1], several_[at]} : RulesWithMatch{};
}

}  // namespace gracetree::classifier
