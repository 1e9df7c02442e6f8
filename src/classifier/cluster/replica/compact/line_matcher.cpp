#include "classifier/cluster/replica/compact/line_matcher.hpp"

#include <unordered_map>

#include "classifier/cluster/replica/loaded_lines.hpp"
#include "classifier/index/number_index.hpp"

namespace gracetree::classifier::compact {

void resolve_entry(Leaf& leaf, unsigned entry, const Rule* partner) {
  const std::uint64_t bit = std::uint64_t{1} << entry;
  Leaf::Body& line = leaf.bodies[entry];
  const auto action = (leaf.lack_actions & bit) != 0 ? std::nullopt : std::optional(line.action);
  const Rule rule = resolve_line({{}, action, line.version}, partner);
  line = {line.match, rule.action, rule.version};
  leaf.lack_actions &= ~bit;
}

LineMatcher::LineMatcher(std::span<Leaf* const> leaves, std::uint32_t lines, std::byte* memory)
    : leaves_(leaves),
      line_mask_(std::bit_ceil(lines + 1) - 1),
      slots_(reinterpret_cast<std::uint32_t*>(memory), slots_for(lines)),
      next_(slots_.data() + slots_.size(), lines) {
  // Backwards, so that each match's slot ends with its first line.
  for (Line line = lines; line != 0;) {
    const Leaf& leaf = *leaves[(line - 1) / Leaf::kRules];
    const auto hashes = hashes_of(leaf);
    for (unsigned entry = (line - 1) % Leaf::kRules + 1; entry-- > 0; --line) {
      std::uint32_t& slot = slot_for(leaf.bodies[entry].match, hashes[entry]);
      next_[line - 1] = slot & line_mask_;
      slot = (static_cast<std::uint32_t>(hashes[entry]) & ~line_mask_) | line;
    }
  }
}

std::size_t LineMatcher::home_of(std::uint64_t hash) const { return (hash >> 32) * slots_.size() >> 32; }

std::array<std::uint64_t, Leaf::kRules> LineMatcher::hashes_of(const Leaf& leaf) const {
  std::array<std::uint64_t, Leaf::kRules> hashes;
  for (unsigned entry = 0; entry < Leaf::kRules; ++entry) {
    hashes[entry] = hash_of({0, leaf.bodies[entry].match});
    __builtin_prefetch(&slots_[home_of(hashes[entry])]);
  }
  return hashes;
}

std::uint32_t& LineMatcher::slot_for(const Match& match, std::uint64_t hash) const {
  for (std::size_t at = home_of(hash);; at = at + 1 < slots_.size() ? at + 1 : 0) {
    std::uint32_t& slot = slots_[at];
    if (slot == 0) return slot;
    if ((slot ^ static_cast<std::uint32_t>(hash)) <= line_mask_ && body(slot & line_mask_).match == match)
      return slot;
  }
}

void LineMatcher::resolve(Line line, const Rule& partner) {
  resolve_entry(*leaves_[(line - 1) / Leaf::kRules], (line - 1) % Leaf::kRules, &partner);
}

void LineMatcher::resolve(const Leaf* live, const Domain& domain) {
  std::unordered_map<std::uint32_t*, Rule> last_partners;  // by the slots of matches that have lines left
  for (; live != nullptr; live = domain.get<const Leaf>(live->next.load())) {
    const auto hashes = hashes_of(*live);
    for (const unsigned entry : live->in_order()) {
      const Rule rule = live->rule(entry);
      std::uint32_t& slot = slot_for(rule.key.match, hashes[entry]);
      const Line line = slot & line_mask_;
      if (line == 0 || next_[line - 1] == kResolved) continue;
      resolve(line, rule);
      if (const Line next = std::exchange(next_[line - 1], kResolved); next != 0) {
        slot ^= line ^ next;
        last_partners[&slot] = rule;
      } else if (!last_partners.empty()) {
        last_partners.erase(&slot);
      }
    }
  }
  for (const auto& [slot, rule] : last_partners) {
    for (Line line = *slot & line_mask_; line != 0; line = next_[line - 1]) resolve(line, rule);
  }
}

}  // namespace gracetree::classifier::compact
