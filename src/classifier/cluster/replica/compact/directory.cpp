#include "classifier/cluster/replica/compact/directory.hpp"

namespace gracetree::classifier::compact {
namespace {

constexpr std::ptrdiff_t kHalfGroup = 64;

template <typename Item>
auto at(std::vector<Item>& items, std::size_t index) {
  return items.begin() + static_cast<std::ptrdiff_t>(index);
}

}  // namespace

// Gives the last entry whose leaf starts at or before the key. The search by number has no branch to
// mispredict.
std::size_t Directory::search(const std::vector<Entry>& entries, const RuleKey& key) {
  const Entry* last = entries.data();
  for (std::size_t left = entries.size(); left > 1; left -= left / 2)
    last += last[left / 2].number <= key.number ? left / 2 : 0;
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

Leaf& Directory::leaf_for(const RuleKey& key) const {
  const auto [group, entry] = position_of(key);
  return *groups_[group][entry].leaf;
}

Leaf* Directory::before(const Leaf& leaf) const {
  const auto [group, entry] = position_of(leaf.low);
  if (entry != 0) return groups_[group][entry - 1].leaf;
  return group != 0 ? groups_[group - 1].back().leaf : nullptr;
}

void Directory::insert(Leaf& leaf) {
  const Entry added{leaf.low.number, &leaf};
  if (empty()) {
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
  const auto [group, entry] = position_of(leaf.low);
  groups_[group][entry].leaf = &leaf;
  firsts_[group] = groups_[group].front();
}

}  // namespace gracetree::classifier::compact
