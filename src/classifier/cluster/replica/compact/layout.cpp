#include "classifier/cluster/replica/compact/layout.hpp"

#include <cstring>

#include "classifier/details/details.hpp"
#include "classifier/lookup/vector.hpp"

namespace gracetree::classifier::compact {
namespace {

std::uint32_t padded_size(const Details& details) {
  constexpr std::uint32_t kUnit = alignof(PackedDetails);
  return details ? (details->size() + kUnit - 1) / kUnit * kUnit : 0;
}

}  // namespace

// The last vector reads on into the fields that follow the numbers.
std::uint64_t Leaf::entries_with(std::uint32_t number) const {
  std::uint64_t bits = 0;
#ifdef GRACETREE_CLASSIFIER_X86
  static_assert(kRules < 64 && offsetof(Leaf, numbers) == 0);
  const __m128i wanted = _mm_set1_epi32(static_cast<int>(number));
  const auto equal = [&](unsigned vector) {
    return _mm_cmpeq_epi32(_mm_loadu_si128(reinterpret_cast<const __m128i*>(this) + vector), wanted);
  };
  for (unsigned first = 0; first < 16; first += 4) {
    const __m128i bytes = _mm_packs_epi16(_mm_packs_epi32(equal(first), equal(first + 1)),
                                          _mm_packs_epi32(equal(first + 2), equal(first + 3)));
    bits |= static_cast<std::uint64_t>(_mm_movemask_epi8(bytes)) << 4 * first;
  }
#else
  for (unsigned entry = 0; entry < kRules; ++entry) bits |= (numbers[entry] == number ? 1ULL : 0) << entry;
#endif
  return bits & ((std::uint64_t{1} << kRules) - 1);
}

std::optional<unsigned> Leaf::find(const RuleKey& key) const {
  for (std::uint64_t bits = entries_with(key.number); bits != 0; bits &= bits - 1) {
    if (const unsigned entry = std::countr_zero(bits); bodies[entry].match == key.match) return entry;
  }
  return std::nullopt;
}

NewRule Leaf::copy(unsigned entry, const Domain& domain) const {
  return {rule(entry), bytes(entry), details_of(entry, domain)};
}

Details Leaf::details_of(unsigned entry, const Domain& domain) const {
  return copy_details(bodies[entry].match, domain.get<const PackedDetails>(details[entry].load()));
}

Leaf::Order Leaf::in_order() const {
  Order order;
  for (std::uint8_t entry = 0; entry < kRules; ++entry) {
    if (numbers[entry] != 0) order.entries[order.count++] = entry;
  }
  const auto used = std::span(order.entries).first(order.count);
  const auto precedes = [this](unsigned a, unsigned b) {
    return numbers[a] != numbers[b] ? numbers[a] < numbers[b] : bodies[a].match < bodies[b].match;
  };
  if (!std::ranges::is_sorted(used, precedes)) std::ranges::sort(used, precedes);
  return order;
}

// Release: pairs with the loads in totals(), whose caller then sees that the state has moved on.
void Root::StoredTotals::store(const Totals& totals) {
  revision.store(totals.revision, std::memory_order_release);
  rules.store(totals.rules, std::memory_order_release);
  bytes.store(totals.bytes, std::memory_order_release);
  mark.store(totals.mark, std::memory_order_release);
}

void Root::begin_steps(const Totals& after) {
  const std::uint64_t next = state.load(std::memory_order_relaxed) + 1;
  stored_totals[totals_of(next)].store(after);
  // Release: pairs with the loads in totals() and list_rules(). The fence keeps the leaves' stores after it,
  // and pairs with the one in list_rules().
  state.store(next, std::memory_order_release);
  std::atomic_thread_fence(std::memory_order_release);
}

Totals Root::totals() const {
  for (;;) {
    const std::uint64_t seen = state;
    const StoredTotals& stored = stored_totals[totals_of(seen)];
    const Totals totals{stored.revision, stored.rules, stored.bytes, stored.mark};
    if (state == seen) return totals;
  }
}

// A root that is freed meanwhile stays mapped, and what it gave is dropped.
Totals Header::totals(const Domain& domain) const {
  for (;;) {
    const std::uint64_t seen = switches;
    const Root* const root = live(domain);
    const Totals totals = root != nullptr ? root->totals() : Totals{};
    if (switches == seen) return totals;
  }
}

std::size_t bytes_of(std::span<const Step> steps) {
  std::size_t bytes = 0;
  for (const Step& step : steps) bytes += sizeof(StoredStep) + padded_size(step.after.details);
  return bytes;
}

void write_steps(std::span<const Step> steps, std::span<std::byte> out) {
  for (const auto& [before, after] : steps) {
    const RuleKey erased = before.key != after.rule.key ? before.key : RuleKey{};
    const auto* stored =
        new (out.data()) StoredStep{erased, after.rule, after.bytes, padded_size(after.details)};
    if (after.details) std::memcpy(&out[sizeof(StoredStep)], after.details.get(), after.details->size());
    out = out.subspan(sizeof(StoredStep) + stored->detail_bytes);
  }
}

Details copy_details(const Match& match, const PackedDetails* stored) {
  return stored != nullptr ? DetailsNode::make(match, *stored, stored->lists(), stored->comment())
                           : Details{};
}

}  // namespace gracetree::classifier::compact
