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

// Calls `visit(place)` for each block tagged `tag` that a search from `home` can reach, until it returns
// true.
template <typename Visit>
bool walk(const Index& index, Probe home, Fingerprint tag, Visit visit) {
  return index.for_each_bucket(home, [&](Bucket& bucket, Probe, std::uint32_t steps) {
    for (std::uint32_t bits = bucket.slots_with(tag); bits != 0; bits &= bits - 1) {
      Slot& slot = bucket.slots[std::countr_zero(bits) / 2];
      const Ref held = slot.load();
      if (held && held.tag() == tag && visit(Place{&slot, held, home, steps})) return true;
    }
    return false;
  });
}

// Calls `visit(number, tuple, home)` for each listed tuple that takes `match`, until it returns true.
template <typename Visit>
void for_each_home(const Index& index, const Match& match, Visit visit) {
  const Tuple own = Tuple::of(match);
  for (unsigned number = 0; number < kTupleEntries; ++number) {
    const std::uint64_t packed = index.header->tuples[number].packed.load();
    if (packed == 0) return;
    const Tuple tuple = Tuple::unpack(packed);
    if (tuple.takes(own) && visit(number, tuple, index.home(match.first_packet(), tuple.mask(), number)))
      return;
  }
}

// The first place that holds `key`: as a rule, or as a placeholder other than `own` if that is given.
inline std::optional<Place> locate(const Index& index, const RuleKey& key, Ref own = {}) {
  std::optional<Place> found;
  for_each_home(index, key.match, [&](unsigned, const Tuple&, Probe home) {
    return walk(index, home, own ? kHidden : home.fingerprint, [&](const Place& place) {
      if (place.held == own || index.rule(place.held)->key != key) return false;
      found = place;
      return true;
    });
  });
  return found;
}

}  // namespace gracetree::classifier
