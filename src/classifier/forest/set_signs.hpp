// How a forest tells rules apart by the sets that they name.
//
// A key's signs have a bit for each TCP flag that is set, and one for each that is clear. A forest whose
// rules name sets gives eight of those bits, of the flags that rules ask for least, to its most common terms.
// A key has such a bit if the term does not hold, and an entry forbids the bits of its rule's terms. So one
// lookup in each set passes over all the rules that it rules out. A rule is still checked for its flags, and
// for any term that has no bit.
#pragma once

#include "classifier/details/address_terms.hpp"

namespace gracetree::classifier {

struct alignas(64) SetSigns {
  // Bits: the set's key 63..2, the side 1, whether it is negated 0. No term is 0.
  using Term = std::uint64_t;
  static Term term_of(const AddressTerm& term) {
    return term.key() << 2 | static_cast<Term>(term.side) << 1 | (term.negated ? 1 : 0);
  }

  // Of CWR, ECE, URG and PSH.
  static constexpr std::array<unsigned, 8> kPlaces = {15, 23, 14, 22, 13, 21, 11, 19};
  static constexpr std::uint32_t kTaken = 0xE8'E800;

  std::size_t count() const { return static_cast<std::size_t>(std::ranges::find(terms, 0) - terms.begin()); }
  // 0 if the term has no bit.
  std::uint32_t bit_of(Term term) const {
    for (std::size_t i = 0; i < terms.size(); ++i) {
      if (terms[i] == term) return 1U << kPlaces[i];
    }
    return 0;
  }

  // The terms of a rule that name sets. The others are 0.
  static std::array<Term, 2> terms_of(const PackedDetails* details) {
    std::array<Term, 2> own{};
    if (details == nullptr) return own;
    all_address_terms(*details, [&](const AddressTerm& term) {
      if (term.names_set()) own[static_cast<std::size_t>(term.side)] = term_of(term);
      return true;
    });
    return own;
  }

  // What an entry forbids, if it would otherwise forbid `signs`.
  std::uint32_t forbidden(std::uint32_t signs, const std::array<Term, 2>& own) const {
    signs &= ~kTaken;
    for (const Term term : own) signs |= term != 0 ? bit_of(term) : 0;
    return signs;
  }

  std::array<Term, kPlaces.size()> terms{};  // in order, and then zeros
};

}  // namespace gracetree::classifier
