// For long lists of prefixes, such as block lists. The first bits of an address pick a cell, which says which
// of eight hashed tuples have had a rule there. Most packets of such a list match little, and then read one
// line in place of a bucket for each tuple. Cells only gain bits, so a writer may stop anywhere.
#pragma once

#include <atomic>

#include "classifier/lookup/vector.hpp"
#include "classifier/rule.hpp"

namespace gracetree::classifier {

// Bit n stands for the tuple at place n of a Division.
using HashedSet = std::uint8_t;

class PrefixSieve {
 public:
  using Cell = std::atomic<HashedSet>;

  // A tuple in neither set is searched for every packet.
  struct Shape {
    std::uint8_t bits = 0;  // of an address; 0 for no sieve
    HashedSet by_source = 0, by_destination = 0;

    std::size_t cells() const { return bits != 0 ? std::size_t{1} << bits : 0; }
  };

  PrefixSieve() = default;
  PrefixSieve(Shape shape, Cell* cells) : shape_(shape), cells_(cells) {}
  explicit operator bool() const { return shape_.bits != 0; }

  // Relaxed: the change that adds the rule is committed later, by a swap of the phase.
  void admit(const Match& match, unsigned place) const {
    const auto bit = static_cast<HashedSet>(1 << place);
    if (((shape_.by_source | shape_.by_destination) & bit) == 0) return;
    const auto address = (shape_.by_source & bit) != 0 ? &Packet::source : &Packet::destination;
    const Cell* const last = &cell_of(match.last_packet().*address);
    for (Cell* cell = &cell_of(match.first_packet().*address); cell <= last; ++cell) {
      if ((cell->load(std::memory_order_relaxed) & bit) == 0) cell->fetch_or(bit, std::memory_order_relaxed);
    }
  }

  void prefetch(const Packet& packet) const {
    if (shape_.by_source != 0) prefetch_line(&cell_of(packet.source));
    if (shape_.by_destination != 0) prefetch_line(&cell_of(packet.destination));
  }

  // Every tuple, if there is no sieve.
  HashedSet tuples_for(const Packet& packet) const {
    const auto barred = [this](HashedSet sifted, std::uint32_t address) {
      return sifted != 0 ? sifted & ~cell_of(address).load(std::memory_order_relaxed) : 0;
    };
    return static_cast<HashedSet>(
        ~(barred(shape_.by_source, packet.source) | barred(shape_.by_destination, packet.destination)));
  }

 private:
  Cell& cell_of(std::uint32_t address) const { return cells_[address >> (32 - shape_.bits)]; }

  Shape shape_;
  Cell* cells_ = nullptr;
};

}  // namespace gracetree::classifier
