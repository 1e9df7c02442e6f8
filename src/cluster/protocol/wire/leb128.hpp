// Unsigned LEB128: seven bits to a byte, the lowest first, with the top bit set in all but the last.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace gracetree::protocol {

inline void append_leb128(std::string& out, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

/// Nothing if the number has more than 64 bits. `next_byte` throws if the input ends.
template <class NextByte>
[[gnu::always_inline]] inline std::optional<std::uint64_t> read_leb128(NextByte next_byte) {
  std::uint64_t value = 0;
#pragma GCC unroll 9
  for (unsigned shift = 0; shift < 63; shift += 7) {
    const std::uint8_t byte = next_byte();
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  const std::uint64_t last = next_byte();
  return last <= 1 ? std::optional(value | last << 63) : std::nullopt;
}

}  // namespace gracetree::protocol
