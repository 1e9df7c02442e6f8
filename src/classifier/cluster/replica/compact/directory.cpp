#include "classifier/cluster/replica/compact/directory.hpp"

namespace gracetree::classifier::compact {
namespace {

constexpr std::ptrdiff_t kHalfGroup = 64;

template <typename Item>
auto at(std::vector<Item>& items, std::size_t index) {
  return items.begin() + static_cast<std::ptrdiff_t>(index);
}

}  // namespace

// A binary search with no branch to mispredict.
const Directory::Entry* Directory::last_up_to(std::span<const Entry> entries, std::uint32_t number) {
  const Entry* last = entries.data();
  for (std::size_t left = entries.size(); left > 1; left -= left / 2)
    last += last[left / 2].number <= number ? left / 2 : 0;
  return last;
}

const Directory::Entry* Directory::search_from(std::span<const Entry> entries, const Entry* guess,
                                               std::uint32_t number) {
  constexpr int kMostSteps = 4;
  for (int step = 0; step < kMostSteps; ++step) {
    if (guess->number > number) {
      --guess;
    } else if (guess != &entries.back() && guess[1].number <= number) {
      ++guess;
    } else {
      return guess;
    }
  }
  return last_up_to(entries, number);
}

// Gives the last entry whose leaf starts at or before the key.
std::size_t Directory::search(const std::vector<Entry>& entries, const RuleKey& key) {
  const Entry* last = last_up_to(entries, key.number);
  if (last->number == key.number && key < last->leaf->low) {
    const auto starts_by_key = [&](const Entry& entry) {
      return entry.number < key.number || entry.leaf->low <= key;
    };
    last = std::partition_point(entries.data(), last, starts_by_key) - 1;
  }
  return static_cast<std::size_t>(last - entries.data());
}

Directory::Position Directory::position_of(const RuleKey& key) const {
  const std::size_t group = search(firsts_, key);
  return {group, search(groups_[group], key)};
}

// Each stage overlaps the misses of all the numbers. Within a group, numbers are mostly spread evenly, so the
// search there starts from a guess.
void Directory::prefetch(std::span<const std::uint32_t> numbers) {
  const std::size_t count = numbers.size();
  std::array<std::size_t, kMostFetched> groups;
  std::fill_n(groups.begin(), count, 0);
  for (std::size_t left = firsts_.size(); left > 1; left -= left / 2) {
    for (std::size_t i = 0; i < count; ++i) {
      const std::size_t middle = groups[i] + left / 2;
      groups[i] = firsts_[middle].number <= numbers[i] ? middle : groups[i];
    }
  }
  std::array<const Entry*, kMostFetched> found;
  for (std::size_t i = 0; i < count; ++i) {
    const std::vector<Entry>& entries = groups_[groups[i]];
    const std::uint64_t low = firsts_[groups[i]].number;
    const std::uint64_t high = groups[i] + 1 < firsts_.size() ? firsts_[groups[i] + 1].number : UINT32_MAX;
    found[i] = &entries[(numbers[i] - low) * entries.size() / (high - low + 1)];
  }
  for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(found[i]);
  for (std::size_t i = 0; i < count; ++i) found[i] = search_from(groups_[groups[i]], found[i], numbers[i]);
  for (unsigned entry = 0; entry < Leaf::kRules; entry += 16) {
    for (std::size_t i = 0; i < count; ++i) __builtin_prefetch(&found[i]->leaf->numbers[entry]);
  }
  for (std::size_t i = 0; i < count; ++i) {
    Leaf* const leaf = found[i]->leaf;
    hints_[hint_for(numbers[i])] = {found[i]->number < numbers[i] ? leaf : nullptr, numbers[i], version_};
    const unsigned entry = std::countr_zero(leaf->entries_with(numbers[i])) % Leaf::kRules;
    __builtin_prefetch(&leaf->bodies[entry]);
    __builtin_prefetch(&leaf->size_classes[entry]);
    __builtin_prefetch(&leaf->details[entry]);
  }
}

Leaf& Directory::leaf_for(const RuleKey& key) const {
  const Hint& hint = hints_[hint_for(key.number)];
  if (hint.number == key.number && hint.version == version_ && hint.leaf != nullptr) return *hint.leaf;
  const auto [group, entry] = position_of(key);
  return *groups_[group][entry].leaf;
}

std::vector<const Leaf*> Directory::in_order() const {
  std::vector<const Leaf*> leaves;
  for (const std::vector<Entry>& group : groups_) {
    for (const Entry& entry : group) leaves.push_back(entry.leaf);
  }
  return leaves;
}

Leaf* Directory::before(const Leaf& leaf) const {
  const auto [group, entry] = position_of(leaf.low);
  if (entry != 0) return groups_[group][entry - 1].leaf;
  return group != 0 ? groups_[group - 1].back().leaf : nullptr;
}

void Directory::insert(Leaf& leaf) {
  ++version_;
  const Entry added{leaf.low.number, &leaf};
  if (empty()) {
    hints_.resize(std::size_t{1} << kHintBits);
    groups_ = {firsts_ = {added}};
    return;
  }
  const auto [group, entry] = position_of(leaf.low);
  std::vector<Entry>& entries = groups_[group];
  entries.insert(at(entries, entry + 1), added);
  if (std::ssize(entries) < 2 * kHalfGroup) return;
  std::vector<Entry> upper(entries.begin() + kHalfGroup, entries.end());
  entries.resize(kHalfGroup);
  entries.shrink_to_fit();
  firsts_.insert(at(firsts_, group + 1), upper.front());
  groups_.insert(at(groups_, group + 1), std::move(upper));
}

void Directory::erase(const Leaf& leaf) {
  ++version_;
  const auto [group, entry] = position_of(leaf.low);
  std::vector<Entry>& entries = groups_[group];
  entries.erase(at(entries, entry));
  if (entries.empty()) {
    firsts_.erase(at(firsts_, group));
    groups_.erase(at(groups_, group));
  } else {
    firsts_[group] = entries.front();
  }
}

void Directory::replace(Leaf& leaf) {
  ++version_;
  const auto [group, entry] = position_of(leaf.low);
  groups_[group][entry].leaf = &leaf;
  firsts_[group] = groups_[group].front();
}

}  // namespace gracetree::classifier::compact
