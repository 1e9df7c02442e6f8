// Finding the slots of rules by key, number or match. Callers are in a read section. These see every version
// that the index holds, so `wanted(version)` must pick among them.
#pragma once

#include <optional>
#include <vector>

#include "classifier/index/index.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::classifier {

// The listed tuples that take a plain match.
struct Takers {
  TupleSet all = 0;
  // These use every whole byte that the match fixes of each address. In a coarser tuple, many packets that
  // the rule cannot match would read it. So the order in which rules come matters little.
  TupleSet fine = 0;
};
Takers takers_of(const Index& index, const Match& match);

// A slot, and what it held.
struct IndexEntry {
  SlotPosition position{};
  Ref held;
};

// Calls `visit(entry)` for each block that one of `parts` of the index points to, having prefetched it.
template <typename Visit>
void for_each_indexed(const Index& index, Visit visit, unsigned part = 0, unsigned parts = 1) {
  constexpr std::uint32_t kAhead = 8;
  const auto start_of = [&](std::uint64_t of) {
    return static_cast<std::uint32_t>(index.bucket_count * of / parts);
  };
  for (std::uint32_t bucket = start_of(part), end = start_of(part + 1); bucket < end; ++bucket) {
    for (const Slot& slot : index.buckets[std::min(bucket + kAhead, end - 1)].slots) {
      if (const Ref held = slot.load()) __builtin_prefetch(index.heap + held.offset());
    }
    for (unsigned slot = 0; slot < Bucket::kSlots; ++slot) {
      if (const Ref held = index.buckets[bucket].slots[slot].load(); is_block(held))
        visit(IndexEntry{Index::position_of(bucket, slot), held});
    }
  }
}

// Calls `visit(entry)` for each block of the bucket with the probe's fingerprint, until it returns true.
template <typename Visit>
bool any_in_bucket(const Index& index, Probe probe, Visit visit) {
  const Bucket& bucket = index.buckets[probe.bucket];
  for (std::uint32_t bits = bucket.slots_with(probe.fingerprint); bits != 0; bits &= bits - 1) {
    const auto slot = static_cast<unsigned>(std::countr_zero(bits) / 2);
    const Ref held = bucket.slots[slot].load();
    if (is_block(held) && visit(IndexEntry{Index::position_of(probe.bucket, slot), held})) return true;
  }
  return false;
}

// The same for every bucket that a search from `home` can reach.
template <typename Visit>
bool walk(const Index& index, Probe home, Visit visit) {
  return index.for_each_bucket(
      home, [&](Bucket&, Probe probe, std::uint32_t) { return any_in_bucket(index, probe, visit); });
}

// Calls `visit(number, tuple)` for each listed tuple that takes `match`, until it returns true.
template <typename Visit>
bool for_each_taker(const Index& index, const Match& match, Visit visit) {
  if (match.is_wide()) return visit(kWideTuple, Tuple{});
  for (TupleSet left = takers_of(index, match).all; left != 0; left &= left - 1) {
    const auto number = static_cast<unsigned>(std::countr_zero(left));
    if (visit(number, Tuple::unpack(index.header->tuples[number].packed.load()))) return true;
  }
  return false;
}

// An entry has its mask once it has a bound.
inline Probe home_under(const Index& index, const Match& match, unsigned number, const Tuple& tuple) {
  if (number == kWideTuple) return index.wide_home(match);
  const TupleEntry& entry = index.header->tuples[number];
  return index.home(match.first_packet(), entry.bound() != kNoNumber ? entry.load_mask() : tuple.mask(),
                    number);
}

// The rule's first probe under the first tuple, which holds most rules of a large table, if that takes the
// rule.
inline std::optional<Probe> first_home(const Index& index, const Match& match) {
  const std::uint64_t packed = index.header->tuples[0].packed.load();
  if (packed == 0 || match.is_wide() || !Tuple::takes(packed, Tuple::of(match).pack())) return std::nullopt;
  return home_under(index, match, 0, Tuple::unpack(packed));
}

// Turns a visitor of entries into one of the positions that the index by number gives.
template <typename Visit>
auto at_positions(const Index& index, Visit& visit) {
  return [&](SlotPosition position) {
    const Ref held = index.slot(position).load();
    return is_block(held) && visit(IndexEntry{position, held});
  };
}

// The default for `fetch(entry)`, which is called before each block is read so that other misses can overlap.
struct NoFetch {
  void operator()(const IndexEntry& /*entry*/) const {}
};

// The first tuple's bucket saves a cache miss over the index by number.
template <typename Wanted, typename Fetch = NoFetch>
std::optional<IndexEntry> locate(const Index& index, const RuleKey& key, Wanted wanted, Fetch fetch = {}) {
  std::optional<IndexEntry> found;
  const auto test = [&](const IndexEntry& entry) {
    fetch(entry);
    if (index.rule(entry.held)->key == key && wanted(index.stored(entry.held))) found = entry;
    return found.has_value();
  };
  const std::optional<Probe> home = first_home(index, key.match);
  if (!home || !any_in_bucket(index, *home, test))
    index.numbers().any_for_key(key, at_positions(index, test));
  return found;
}

// These call `visit(entry)` for each version with a number, or a match, until it returns true. They may give
// one version twice.
template <typename Visit, typename Fetch = NoFetch>
void for_each_numbered(const Index& index, std::uint32_t number, Visit visit, Fetch fetch = {}) {
  const auto test = [&](const IndexEntry& entry) {
    fetch(entry);
    return index.rule(entry.held)->key.number == number && visit(entry);
  };
  index.numbers().any_for_number(number, at_positions(index, test));
}

template <typename Visit>
void for_each_matching(const Index& index, const Match& match, Visit visit) {
  for_each_taker(index, match, [&](unsigned number, const Tuple& tuple) {
    return walk(index, home_under(index, match, number, tuple), [&](const IndexEntry& entry) {
      return index.rule(entry.held)->key.match == match && visit(entry);
    });
  });
}

// Puts rules in order of key, and drops repeats.
template <typename RulePointer>
void sort_found(std::vector<RulePointer>& found) {
  if (found.size() < 2) return;
  std::ranges::sort(found, {}, &Rule::key);
  const auto same = [](const Rule* a, const Rule* b) { return a->key == b->key; };
  found.erase(std::unique(found.begin(), found.end(), same), found.end());
}

// Overlaps the cache misses of finding up to kMostPrefetched rules by number, and gives the blocks that it
// found.
inline constexpr std::size_t kMostPrefetched = 64;
std::span<Ref> prefetch_numbered(const Index& index, std::span<const std::uint32_t> numbers,
                                 std::span<Ref, kMostPrefetched> blocks);

}  // namespace gracetree::classifier
