#include "classifier/sieve.hpp"

#include <algorithm>
#include <bit>

namespace gracetree::classifier {

void Sieve::admit(const Match& match, unsigned tuple, bool loosely) {
  // Each byte of a matching packet lies between those of these two.
  Packet least = match.first_packet();
  Packet most = match.last_packet();
  const auto widen = [](std::uint16_t& low, std::uint16_t& high) {
    if (low >> 8 == high >> 8) return;
    low &= 0xFF00;
    high |= 0x00FF;
  };
  widen(least.source_port, most.source_port);
  widen(least.destination_port, most.destination_port);

  const TupleSet bit = TupleSet{1} << tuple;
  const auto lacks = [bit](const std::atomic<TupleSet>& set) { return (set.load() & bit) == 0; };
  for (unsigned i = 0; i < kBytes; ++i) {
    if (!lacks(whole_[i])) continue;
    unsigned first = reinterpret_cast<const std::uint8_t*>(&least)[i];
    unsigned last = reinterpret_cast<const std::uint8_t*>(&most)[i];
    if (loosely && last - first >= 64) first = 0, last = 0xFF;
    for (unsigned value = first; value <= last; ++value) {
      if (lacks(sets_[i][value])) sets_[i][value] |= bit;
    }
    if (first == 0 && last == 0xFF) whole_[i] |= bit;
  }
}

void Sieve::renumber(std::span<const std::uint8_t> places) {
  const auto renumber_set = [places](std::atomic<TupleSet>& set) {
    TupleSet moved = 0;
    for (TupleSet left = set.load(std::memory_order_relaxed); left != 0; left &= left - 1)
      moved |= TupleSet{1} << places[std::countr_zero(left)];
    set.store(moved, std::memory_order_relaxed);
  };
  for (auto& sets : sets_) std::ranges::for_each(sets, renumber_set);
  std::ranges::for_each(whole_, renumber_set);
}

}  // namespace gracetree::classifier
