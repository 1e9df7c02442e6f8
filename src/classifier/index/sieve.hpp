// Tuple pruning, after Srinivasan, Suri and Varghese (1999). For each value of each byte of a packet, the
// sieve has the set of tuples that have ever held a rule which allows that value. A packet need only be
// looked for in the tuples that all its bytes' sets share. Sets only grow, so a writer may stop anywhere.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "classifier/rule.hpp"

namespace gracetree::classifier {

using TupleSet = std::uint64_t;  // bit n stands for tuple n

class Sieve {
 public:
  // Comes before the change that adds the rule is committed.
  // With `loosely`, a byte for which the rule allows many values is opened to all, which later rules then
  // skip.
  void admit(const Match& match, unsigned tuple, bool loosely);

  // Gives tuple i the number `places[i]`. Nobody else may use the sieve meanwhile.
  void renumber(std::span<const std::uint8_t> places);

  TupleSet tuples_for(const Packet& packet) const {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(&packet);
    TupleSet tuples = ~TupleSet{0};
#pragma GCC unroll 16
    for (unsigned i = 0; i < kBytes; ++i) tuples &= sets_[i][bytes[i]].load(std::memory_order_relaxed);
    return tuples;
  }

 private:
  static constexpr unsigned kBytes = offsetof(Packet, tcp_flags);

  void open(unsigned byte, unsigned first, unsigned last, TupleSet tuple);

  std::array<std::array<std::atomic<TupleSet>, 256>, kBytes> sets_;
  std::array<std::atomic<TupleSet>, kBytes> whole_;  // tuples known to be in all the sets of a byte
};

}  // namespace gracetree::classifier
