#include "classifier/index/sieve.hpp"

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
#pragma GCC unroll 16
  for (unsigned i = 0; i < kBytes; ++i) {
    const unsigned first = reinterpret_cast<const std::uint8_t*>(&least)[i];
    const unsigned last = reinterpret_cast<const std::uint8_t*>(&most)[i];
    if (lacks(first == last ? sets_[i][first] : whole_[i])) [[unlikely]]
      loosely&& last - first >= 64 ? open(i, 0, 0xFF, bit) : open(i, first, last, bit);
  }
}

[[gnu::noinline]] void Sieve::open(unsigned byte, unsigned first, unsigned last, TupleSet tuple) {
  for (unsigned value = first; value <= last; ++value) {
    if ((sets_[byte][value].load() & tuple) == 0) sets_[byte][value] |= tuple;
  }
  if (first == 0 && last == 0xFF) whole_[byte] |= tuple;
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
