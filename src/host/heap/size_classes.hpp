// The sizes in which the heap hands out blocks: steps of 16 bytes up to 128, then eight to each doubling.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "gracetree/types.hpp"

namespace gracetree::host {

inline constexpr std::uint32_t kSpanBytes = 2U << 20;  // one huge page, holding blocks of one class
inline constexpr std::uint32_t kMaxSpanBlocks = kSpanBytes / 16;
inline constexpr unsigned kSizeClasses = 112;
// Spans that are not cut up:
inline constexpr unsigned kExtentHead = kSizeClasses;      // its one block is the whole extent
inline constexpr unsigned kExtentTail = kSizeClasses + 1;  // a later span of an extent, with no block
inline constexpr unsigned kHollow = kSizeClasses + 2;  // its one block is held while its memory is given back

struct SizeClass {
  std::uint32_t bytes;
  std::uint32_t blocks;        // in a span
  std::uint32_t group_blocks;  // that share one of the span's 64 hint bits
  std::uint64_t all_groups;
  std::uint64_t inverse;  // of `bytes`, rounded up

  static constexpr unsigned kInverseBits = 42;  // enough to be exact for any offset in a span
  constexpr std::uint32_t index_at(std::uint32_t offset) const {
    return static_cast<std::uint32_t>(offset * inverse >> kInverseBits);
  }
};

constexpr unsigned class_of(std::size_t bytes) {
  const std::size_t last = bytes - 1;
  if (last < 128) return static_cast<unsigned>(last / 16);
  const auto doublings = static_cast<unsigned>(std::bit_width(last)) - 8;
  return 8 * doublings + static_cast<unsigned>(last >> (doublings + 4));
}

inline constexpr std::array<SizeClass, kHollow + 1> kClasses = [] {
  std::array<SizeClass, kHollow + 1> classes{};
  for (unsigned i = 0; i < kSizeClasses; ++i) {
    const std::uint32_t bytes = i < 8 ? 16 * (i + 1) : (9 + i % 8) << (i / 8 + 3);
    const std::uint32_t blocks = kSpanBytes / bytes;
    const std::uint32_t group_blocks = (blocks + 63) / 64;
    const std::uint32_t groups = (blocks + group_blocks - 1) / group_blocks;
    classes[i] = {bytes, blocks, group_blocks, ~std::uint64_t{0} >> (64 - groups),
                  (std::uint64_t{1} << SizeClass::kInverseBits) / bytes + 1};
  }
  classes[kExtentHead] = classes[kHollow] = {kSpanBytes, 1, 1, 1, 0};
  return classes;
}();

static_assert(kSpanBytes == kExtentUnitBytes);
static_assert(kClasses[kSizeClasses - 1].bytes == kMaxBlockBytes &&
              class_of(kMaxBlockBytes) == kSizeClasses - 1);

}  // namespace gracetree::host
