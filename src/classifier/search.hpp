// Finding the slot of a rule by its key, as writers do. Callers are in a read section.
#pragma once

#include <optional>

#include "classifier/index.hpp"

namespace gracetree::classifier {

// A slot, what it held, and the way to it.
struct Place {
  Slot* slot = nullptr;
  Ref held;
  Probe home{};
  std::uint32_t steps = 0;  // buckets passed on the way
};

// Calls `visit(place)` for each slot that a lookup starting at `home` could reach, until it returns true.
template <typename Visit>
bool walk(const Index& index, Probe home, Visit visit) {
  return index.for_each_bucket(home, [&](Bucket& bucket, Probe, std::uint32_t steps) {
    for (Slot& slot : bucket.slots) {
      if (visit(Place{&slot, slot.load(), home, steps})) return true;
    }
    return false;
  });
}

// Calls `visit(number, tuple, home)` for each listed tuple that takes `match`, until it returns true.
template <typename Visit>
void for_each_home(const Index& index, const Match& match, Visit visit) {
  const Tuple own = Tuple::of(match);
  for (unsigned number = 0; number < kMaxTuples; ++number) {
    const std::uint64_t packed = index.header->tuples[number].packed.load();
    if (packed == 0) return;
    const Tuple tuple = Tuple::unpack(packed);
    if (tuple.takes(own) && visit(number, tuple, index.home(match.first_packet(), tuple.mask(), number)))
      return;
  }
}

// The first place that holds `key` and that `wanted(place)` accepts.
template <typename Wanted>
std::optional<Place> search(const Index& index, const RuleKey& key, Wanted wanted) {
  std::optional<Place> found;
  for_each_home(index, key.match, [&](unsigned, const Tuple&, Probe home) {
    return walk(index, home, [&](const Place& place) {
      if (!wanted(place) || index.rule(place.held)->key != key) return false;
      found = place;
      return true;
    });
  });
  return found;
}

inline bool is_visible(const Place& place) { return place.held.tag() == place.home.fingerprint; }
inline bool is_placeholder(const Place& place) { return place.held && place.held.tag() == kHidden; }

inline std::optional<Place> locate(const Index& index, const RuleKey& key) {
  return search(index, key, [](const Place& place) { return is_visible(place); });
}

}  // namespace gracetree::classifier
