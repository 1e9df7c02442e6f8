#include "classifier/placement.hpp"

#include <algorithm>

#include "classifier/search.hpp"

namespace gracetree::classifier {
namespace {

// A key with this many rules sends the next one to a more specific tuple, if there can be one.
constexpr unsigned kCrowd = Bucket::kSlots;

struct Choice {
  unsigned number = 0;
  int bits = -1;  // -1 if no listed tuple takes the rule
  bool crowded = true;
};

bool is_crowded(const Index& index, Probe home) {
  unsigned rules = 0;
  return walk(index, home, home.fingerprint, [&](const Place&) { return ++rules == kCrowd; });
}

// The most specific tuple with room under the rule's key, or failing that the most specific of all.
Choice best_listed(const Index& index, const Match& match) {
  Choice best;
  for_each_home(index, match, [&](unsigned number, const Tuple& tuple, Probe home) {
    if (!best.crowded && tuple.bits() <= best.bits) return false;
    const bool crowded = is_crowded(index, home);
    if (!crowded || (best.crowded && tuple.bits() > best.bits)) best = {number, tuple.bits(), crowded};
    return false;
  });
  return best;
}

std::uint8_t round_down(std::uint8_t length, unsigned step) {
  return static_cast<std::uint8_t>(length / step * step);
}

// Tuples for a rule, from one that many other rules can share to the rule's own.
std::array<Tuple, 4> ladder(const Tuple& own) {
  const auto rounded = [&](unsigned step, unsigned port_step) {
    return Tuple{round_down(own.source, step), round_down(own.destination, step),
                 round_down(own.source_port, port_step), round_down(own.destination_port, port_step), 0};
  };
  return {rounded(8, 32), rounded(8, 16), rounded(4, 4), own};
}

// The ladder's first rung, whole bytes of the two addresses, has only so many values.
constexpr unsigned kFirstRungs = 5 * 5;

bool is_first_rung(const Tuple& tuple) { return tuple == ladder(tuple).front(); }

void lower_bound(TupleEntry& entry, std::uint32_t number) {
  std::uint32_t inverted = entry.inverted_bound.load();
  if (inverted >= ~number) return;
  const PacketWords mask = Tuple::unpack(entry.packed.load()).mask();
  for (std::size_t i = 0; i < mask.size(); ++i) entry.mask[i].store(mask[i], std::memory_order_relaxed);
  while (inverted < ~number && !entry.inverted_bound.compare_exchange_weak(inverted, ~number)) {
  }
}

}  // namespace

bool list_tuple(const Index& index, const Tuple& tuple) {
  // Room is kept for every first rung, so that every rule has somewhere to go.
  unsigned others = 0;
  for (TupleEntry& entry : index.header->tuples) {
    if (others >= kMaxTuples - kFirstRungs && !is_first_rung(tuple)) break;
    std::uint64_t packed = entry.packed.load();
    if (packed == 0 && entry.packed.compare_exchange_strong(packed, tuple.pack())) return true;
    if (packed == tuple.pack()) return true;
    others += is_first_rung(Tuple::unpack(packed)) ? 0 : 1;
  }
  return false;
}

void open_sieve(const Index& index) {
  for (unsigned tuple = 0; tuple < kMaxTuples && index.header->tuples[tuple].packed.load() != 0; ++tuple) {
    index.sieve->admit(Match{}, tuple);
  }
}

Probe choose_home(const Index& index, const RuleKey& key) {
  Choice choice = best_listed(index, key.match);
  if (choice.crowded) {
    for (const Tuple& tuple : ladder(Tuple::of(key.match))) {
      if (tuple.bits() <= choice.bits || !list_tuple(index, tuple)) continue;
      choice = best_listed(index, key.match);
      if (!choice.crowded) break;
    }
  }
  return home_in(index, key, choice.number);
}

Probe home_in(const Index& index, const RuleKey& key, unsigned tuple) {
  TupleEntry& entry = index.header->tuples[tuple];
  lower_bound(entry, key.number);
  if (tuple < kMaxTuples) index.sieve->admit(key.match, tuple);
  return index.home(key.match.first_packet(), entry.load_mask(), tuple);
}

}  // namespace gracetree::classifier
