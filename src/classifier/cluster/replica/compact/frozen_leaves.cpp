#include "classifier/cluster/replica/compact/frozen_leaves.hpp"

#include "classifier/hash.hpp"

namespace gracetree::classifier::compact {

FrozenLeaves::FrozenLeaves(Domain domain, std::span<const Leaf* const> leaves)
    : domain_(std::move(domain)), pages_(leaves.size()), slots_(std::bit_ceil(2 * leaves.size() + 1)) {
  for (std::uint32_t index = 0; index < leaves.size(); ++index) {
    pages_[index].leaf = leaves[index];
    slot_of(leaves[index]) = index + 1;
  }
}

std::uint32_t& FrozenLeaves::slot_of(const Leaf* leaf) {
  for (std::size_t at = mix(reinterpret_cast<std::uintptr_t>(leaf));; ++at) {
    std::uint32_t& slot = slots_[at & (slots_.size() - 1)];
    if (slot == 0 || pages_[slot - 1].leaf == leaf) return slot;
  }
}

// A later leaf may have the address of one that was freed, whose page has nothing left to save.
void FrozenLeaves::save(const Leaf& leaf, std::uint64_t entries) {
  if (const std::uint32_t slot = slot_of(&leaf); slot != 0) save(pages_[slot - 1], entries);
}

void FrozenLeaves::save_all() {
  for (Page& page : pages_) save(page, kAllEntries);
}

void FrozenLeaves::save(Page& page, std::uint64_t entries) {
  // Acquire: pairs with the store in take().
  if ((page.unsaved.load(std::memory_order_acquire) & entries) == 0) return;
  const std::lock_guard lock(lock_of(page));
  take(page, entries, page.rules);
}

// Each entry is taken once, also if this throws.
void FrozenLeaves::take(Page& page, std::uint64_t entries, std::vector<ImageRule>& out) const {
  std::uint64_t unsaved = page.unsaved.load(std::memory_order_relaxed);
  for (entries &= unsaved; entries != 0; entries &= entries - 1) {
    const unsigned entry = std::countr_zero(entries);
    if (page.leaf->numbers[entry] != 0) out.push_back(page.leaf->line(entry, domain_));
    // Release: pairs with the load in save(), so that an edit follows this copy.
    page.unsaved.store(unsaved ^= std::uint64_t{1} << entry, std::memory_order_release);
  }
}

void FrozenLeaves::read(const RuleVisitor& visit) {
  const auto precedes = [](const ImageRule& a, const ImageRule& b) { return a.line.key < b.line.key; };
  std::vector<ImageRule> rules;
  for (Page& page : pages_) {
    rules.clear();
    std::unique_lock lock(lock_of(page));
    take(page, kAllEntries, rules);
    std::vector<ImageRule> saved = std::move(page.rules);
    lock.unlock();
    if (!std::ranges::is_sorted(rules, precedes)) std::ranges::sort(rules, precedes);
    for (ImageRule& rule : saved)
      rules.insert(std::ranges::upper_bound(rules, rule, precedes), std::move(rule));
    for (const ImageRule& rule : rules) visit(rule);
  }
}

}  // namespace gracetree::classifier::compact
