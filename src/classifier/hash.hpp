// Integer mixing for the index, the generator and digests. None of it is cryptographic.
#pragma once

#include <cstdint>

namespace gracetree::classifier {

__extension__ using Wide = unsigned __int128;

constexpr std::uint32_t multiply_high(std::uint32_t a, std::uint32_t b) {
  return static_cast<std::uint32_t>(std::uint64_t{a} * b >> 32);
}

// A permutation whose high bits depend on all the input's. It uses 32 bits, which every vector unit
// multiplies.
template <typename Word>
[[gnu::always_inline]] constexpr void stir_in_place(Word& value) {
  value = (value ^ value >> 15) * 0x2C1B'3C6DU;
}

constexpr std::uint32_t stir(std::uint32_t value) {
  stir_in_place(value);
  return value;
}

// Both halves of the product, so that every input bit reaches every output bit.
constexpr std::uint64_t multiply_fold(std::uint64_t a, std::uint64_t b) {
  const Wide product = Wide{a} * b;
  return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
}

constexpr std::uint64_t mix(std::uint64_t value) {
  return multiply_fold(multiply_fold(value + 0x9E37'79B9'7F4A'7C15, 0xD6E8'FEB8'6659'FD93),
                       0xA076'1D64'78BD'642F);
}

}  // namespace gracetree::classifier
