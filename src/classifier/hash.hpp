// Integer mixing for the index, the generator and digests. None of it is cryptographic.
#pragma once

#include <cstdint>

namespace gracetree::classifier {

__extension__ using Wide = unsigned __int128;

constexpr std::uint64_t multiply_high(std::uint64_t a, std::uint64_t b) {
  return static_cast<std::uint64_t>(Wide{a} * b >> 64);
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
