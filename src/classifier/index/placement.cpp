#include "classifier/index/placement.hpp"

#include <algorithm>
#include <numeric>

namespace gracetree::classifier {
namespace {

// A key with this many rules sends the next one to a more specific tuple, if there can be one.
constexpr unsigned kCrowd = 4;
// With this many, its packets are better served by a forest.
constexpr int kSlowCrowd = 24;

struct Choice {
  unsigned number = 0;
  int bits = -1;  // -1 if no listed tuple will do
  bool crowded = true;
  Probe home{};
};

std::uint8_t round_down(std::uint8_t length, unsigned step) {
  return static_cast<std::uint8_t>(length / step * step);
}

bool is_crowded(const Index& index, Probe home) {
  unsigned rules = 0;
  return walk(index, home, [&](const IndexEntry&) { return ++rules == kCrowd; });
}

// Among equals, the first. There is at least one.
Choice most_specific(const Index& index, TupleSet tuples) {
  unsigned best = 0;
  host::for_each_bit(tuples, [&](unsigned number) {
    const unsigned bits = Tuple::unpack(index.header->tuples[number].packed.load()).bits();
    best = std::max(best, bits * kMaxTuples + (kMaxTuples - 1 - number));
  });
  return {kMaxTuples - 1 - best % kMaxTuples, static_cast<int>(best / kMaxTuples)};
}

Probe home_of(const Index& index, const Match& match, unsigned tuple) {
  return home_under(index, match, tuple, Tuple::unpack(index.header->tuples[tuple].packed.load()));
}

// The most specific tuple with room under the rule's key, or failing that the most specific of all.
Choice best_listed(const Index& index, const Match& match, Takers takers) {
  Choice first;
  for (TupleSet left = takers.fine; left != 0;) {
    Choice choice = most_specific(index, left);
    choice.home = home_of(index, match, choice.number);
    choice.crowded = is_crowded(index, choice.home);
    if (!choice.crowded) return choice;
    if (first.bits < 0) first = choice;
    left ^= host::bit(choice.number);
  }
  return first;
}

// The rule's tuple, as index.hpp defines it. Tuples that are listed later cannot change it, so the way that
// counted a rule as overflowed is always the way that uncounts it.
unsigned oldest_with(const Index& index, const Match& match, Fingerprint fingerprint, Takers takers,
                     std::optional<unsigned> known = {}) {
  unsigned oldest = known.value_or(0);
  std::uint32_t rank = known ? index.header->tuples[oldest].age_rank : kMaxTuples;
  if (rank == 0) return oldest;
  host::for_each_bit(takers.all, [&](unsigned number) {
    const std::uint32_t own = index.header->tuples[number].age_rank;
    if (own < rank && home_of(index, match, number).fingerprint == fingerprint) {
      oldest = number;
      rank = own;
    }
  });
  return oldest;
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

// In a large table every rule that a lookup reads is a cache miss, and most rules often have one of a few
// shapes. Those get tuples of their own, in which no other rules share their keys. They are the first shapes,
// or in a table of many shapes and millions of rules, the ones that a rare draw hits.
bool deserves_own_tuple(const Index& index, const RuleKey& key) {
  constexpr unsigned kFirstShapes = 4;
  constexpr std::uint32_t kBucketsOfMillions = 3 << 18, kRulesForDraw = 1 << 13;
  if (!index.lists_more_than(kFirstShapes - 1)) return index.is_large();
  return index.bucket_count > kBucketsOfMillions && index.sifts() && hash_of(key) % kRulesForDraw == 0;
}

void lower_bound(TupleEntry& entry, std::uint32_t number) {
  std::uint32_t inverted = entry.inverted_bound.load();
  if (inverted >= ~number) return;
  const PacketWords mask = Tuple::unpack(entry.packed.load()).mask();
  for (std::size_t i = 0; i < mask.size(); ++i) entry.mask[i].store(mask[i], std::memory_order_relaxed);
  while (inverted < ~number && !entry.inverted_bound.compare_exchange_weak(inverted, ~number)) {
  }
}

std::uint32_t stuck_steps(const Index& index, Probe home) {
  return index.is_stuck(home) ? index.crowds_for(home).stuck_steps(home) : 0;
}

// Whether a search that has made so many steps, and come to `probe`, has yet to read the bucket.
bool lies_ahead(const Index& index, Probe probe, std::uint32_t steps, std::uint32_t bucket) {
  for (; steps < index.bucket_count; ++steps, probe = index.next(probe)) {
    if (probe.bucket == bucket) return true;
    if (!index.continues(probe)) break;
  }
  return false;
}

// Goes along the rule's probe sequence until `take(slot, fingerprint)` accepts an empty slot. The index has
// fewer than six rules for each bucket. No key takes a bucket's last slot if it has all the others, so a key
// with hundreds of rules pushes no other key out of its first bucket.
template <typename Take>
Vacancy occupy(const Index& index, const RuleKey& key, Take take) {
  const Probe home = choose_home(index, key);
  std::uint32_t steps = stuck_steps(index, home);
  bool all_stuck = true;
  int passed = 0;  // rules of the same key
  for (Probe probe = steps == 0 ? home : index.after(home, steps);; probe = index.next(probe)) {
    Bucket& bucket = index.buckets[probe.bucket];
    const std::uint32_t others = bucket.slots_with(probe.fingerprint) ^ Bucket::kAllSlots;
    const bool has_its_share = (others & (others - 1)) == 0;  // at most one bit
    for (unsigned slot = 0; slot < Bucket::kSlots && !has_its_share; ++slot) {
      if (bucket.slots[slot].load() || !take(bucket.slots[slot], probe.fingerprint)) continue;
      const SlotPosition position = Index::position_of(probe.bucket, slot);
      index.numbers().add(key, position);
      return {position, probe.fingerprint};
    }
    add_to(bucket.overflow(probe.fingerprint), 1);
    all_stuck = all_stuck && index.is_stuck(probe) && ++steps < index.bucket_count;
    if (all_stuck && steps % Crowds::kStride == 0) index.crowds_for(home).note(home, steps);
    passed += std::popcount(others ^ Bucket::kAllSlots);
    if (passed >= kSlowCrowd && !index.header->has_crowd) index.header->has_crowd = true;
  }
}

}  // namespace

[[gnu::noinline]] bool list_tuple(const Index& index, const Tuple& tuple) {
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

// These three work on a copy of the key, so that what follows from it is computed once.
[[gnu::flatten]] Probe choose_home(const Index& index, const RuleKey key) {
  if (key.match.is_wide()) {
    index.header->wide.admit(WideShape::of(key.match), key.number);
    return index.wide_home(key.match);
  }
  if (deserves_own_tuple(index, key)) {
    // Ranges share prefixes of every length, which would make many shapes of one.
    Tuple shape = Tuple::of(key.match);
    shape.source_port = round_down(shape.source_port, 16);
    shape.destination_port = round_down(shape.destination_port, 16);
    list_tuple(index, shape);
  }
  Takers takers = takers_of(index, key.match);
  Choice choice = best_listed(index, key.match, takers);
  if (choice.crowded) {
    for (const Tuple& tuple : ladder(Tuple::of(key.match))) {
      if (tuple.bits() <= choice.bits || !list_tuple(index, tuple)) continue;
      takers = takers_of(index, key.match);
      choice = best_listed(index, key.match, takers);
      if (!choice.crowded) break;
    }
  }
  const unsigned tuple = oldest_with(index, key.match, choice.home.fingerprint, takers, choice.number);
  lower_bound(index.header->tuples[tuple], key.number);
  index.header->sieve.admit(key.match, tuple, index.is_large());
  return tuple == choice.number ? choice.home : home_of(index, key.match, tuple);
}

[[gnu::flatten]] std::optional<Probe> likely_home(const Index& index, const Match match) {
  if (match.is_wide()) return index.wide_home(match);
  const TupleSet tuples = takers_of(index, match).fine;
  return tuples != 0 ? std::optional(home_of(index, match, most_specific(index, tuples).number))
                     : std::nullopt;
}

[[gnu::flatten]] unsigned tuple_of(const Index& index, Ref held) {
  const Match& match = index.rule(held)->key.match;
  return match.is_wide() ? kWideTuple : oldest_with(index, match, held.tag(), takers_of(index, match));
}

Vacancy reserve_slot(const Index& index, const RuleKey& key) {
  return occupy(index, key, [](Slot&, Fingerprint) { return true; });
}

[[gnu::flatten]] Release release_slot(const Index& index, const RuleKey key, Vacancy vacancy) {
  const bool may_prune = index.numbers().remove(key, vacancy.position);
  const std::uint32_t bucket = Index::bucket_of(vacancy.position);
  Probe probe =
      key.match.is_wide()
          ? index.wide_home(key.match)
          : home_of(index, key.match,
                    oldest_with(index, key.match, vacancy.fingerprint, takers_of(index, key.match)));
  unsigned passed = stuck_steps(index, probe);
  if (passed != 0 && !lies_ahead(index, probe = index.after(probe, passed), passed, bucket))
    return {passed, may_prune};
  for (; probe.bucket != bucket; probe = index.next(probe), ++passed) {
    add_to(index.buckets[probe.bucket].overflow(probe.fingerprint), -1);
  }
  return {passed, may_prune};
}

void prune_number(const Index& index, const RuleKey& key, const std::function<bool()>& is_only_adder) {
  const auto key_at = [&index](SlotPosition position) {
    const Ref held = index.slot(position).load();
    return is_block(held) ? &index.rule(held)->key : nullptr;
  };
  index.numbers().prune(key, key_at, is_only_adder);
}

// Prefetches have loops of their own for the reason that batch.cpp gives.
void place(const Index& index, std::span<const Ref> blocks) {
  for (std::size_t first = 0; first < blocks.size(); first += kMostPrefetched) {
    const auto some = blocks.subspan(first, std::min(kMostPrefetched, blocks.size() - first));
    for (const Ref block : some) __builtin_prefetch(index.rule(block));
    std::array<const void*, 2 * kMostPrefetched> lines;
    std::size_t count = 0;
    for (const Ref block : some) {
      const RuleKey& key = index.rule(block)->key;
      lines[count++] = &index.numbers().home(key.number);
      if (const auto home = likely_home(index, key.match)) lines[count++] = &index.buckets[home->bucket];
    }
    for (const void* line : std::span(lines).first(count)) prefetch_to_write(line);
    for (const Ref block : some) {
      occupy(index, index.rule(block)->key, [block](Slot& slot, Fingerprint fingerprint) {
        std::uint64_t empty = 0;
        return word_of(slot).compare_exchange_strong(
            empty, block.with_tag(static_cast<std::uint16_t>(fingerprint)).bits());
      });
    }
  }
}

void displace(const Index& index, Ref block, Ref next) {
  const StoredRule& version = index.stored(block);
  const auto found =
      locate(index, version.rule.key, [&](const StoredRule& other) { return &other == &version; });
  if (!found) return;
  word_of(index.slot(found->position))
      .store(next ? next.with_tag(found->held.tag()).bits() : 0, std::memory_order_release);
  if (!next && release_slot(index, version.rule.key, {found->position, found->held.tag()}).may_prune)
    prune_number(index, version.rule.key, [] { return true; });
}

void sort_tuples(const Index& index) {
  auto& entries = index.header->tuples;
  const auto listed = static_cast<std::size_t>(
      std::ranges::count_if(entries, [](const TupleEntry& entry) { return entry.packed.load() != 0; }));
  std::vector<std::uint8_t> order(listed);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](unsigned tuple) { return entries[tuple].bound(); });
  if (std::ranges::is_sorted(order)) return;
  std::array<std::byte, sizeof entries> before;
  std::memcpy(before.data(), &entries, sizeof entries);
  std::vector<std::uint8_t> places(listed);
  for (std::size_t to = 0; to < listed; ++to) {
    std::memcpy(static_cast<void*>(&entries[to]), &before[order[to] * sizeof(TupleEntry)],
                sizeof(TupleEntry));
    places[order[to]] = static_cast<std::uint8_t>(to);
  }
  index.header->sieve.renumber(places);
}

}  // namespace gracetree::classifier
