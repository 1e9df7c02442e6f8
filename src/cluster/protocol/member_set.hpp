// A set of members, by slot: a bitmap in memory and runs on the wire, since a subtree is a few runs.
#pragma once

#include <bit>

#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::protocol {

/// A member's number in reports, below kMaxMembers. It is reused once the member is gone.
using MemberBit = std::uint32_t;

class MemberSet {
 public:
  void insert(MemberBit slot);
  void erase(MemberBit slot);
  void merge(const MemberSet& other);
  [[nodiscard]] bool contains(MemberBit slot) const {
    return slot / 64 < words_.size() && (words_[slot / 64] >> (slot % 64) & 1) != 0;
  }
  [[nodiscard]] bool empty() const { return words_.empty(); }
  [[nodiscard]] MemberBit first_absent() const { return next(0, false); }
  /// How many of its slots `other` lacks.
  [[nodiscard]] std::size_t count_not_in(const MemberSet& other) const;
  friend bool operator==(const MemberSet&, const MemberSet&) = default;

  /// Visits the slots that `other` lacks, until `visit` returns false.
  void for_each_not_in(const MemberSet& other, auto visit) const {
    for (std::size_t i = 0; i < words_.size(); ++i) {
      std::uint64_t word = words_[i] & ~(i < other.words_.size() ? other.words_[i] : 0);
      for (; word != 0; word &= word - 1) {
        if (!visit(static_cast<MemberBit>(i * 64 + std::countr_zero(word)))) return;
      }
    }
  }

  static void fields(const MemberSet& self, Encoder& encoder);
  static void fields(MemberSet& self, Decoder& decoder);

 private:
  /// The first slot from `from` on whose presence is `present`, or the end of the bitmap.
  [[nodiscard]] MemberBit next(MemberBit from, bool present) const;

  std::vector<std::uint64_t> words_;  ///< The last is never zero, so equal sets have equal words.
};

}  // namespace gracetree::protocol
