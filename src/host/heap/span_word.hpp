// What a span of the heap holds.
#pragma once

#include "host/heap/size_classes.hpp"

namespace gracetree::host {

// The blocks of one structure, or with Pool::common those of none. Pool::ceded is for the extents that
// regions take over, and is no structure's. Nor is Pool::orphaned, whose spans have outlived theirs and await
// another. In Pool::shared, each block's state says which structure it belongs to.
enum class Pool : std::uint32_t {
  common = 0,
  shared = (1U << 15) - 1,
  orphaned = (1U << 18) - 2,
  ceded = (1U << 18) - 1
};

// Link 63..46, closed 45, formatted 7, class 6..0. The link is a Pool, or in an extent's tail the number of
// its head.
//
// A closed span is being emptied, and takes no new blocks; see tidying.hpp. Release 0.7.0 takes that bit for
// the top of the epoch, so it still sweeps the span with its pool. It also keeps the bit when it gives the
// span another format, so the bit counts only in a span that is cut up.
class Format {
 public:
  static constexpr unsigned kLinkShift = 46;
  static constexpr std::uint64_t kFormatted = 128;
  static constexpr std::uint64_t kClosed = std::uint64_t{1} << (kLinkShift - 1);
  static constexpr std::uint64_t kMask = ~(kClosed - 1) | (2 * kFormatted - 1);

  // Of a span that holds nothing.
  constexpr Format() = default;
  constexpr explicit Format(std::uint64_t bits) : bits_(bits & kMask) {
    if (!cut_up()) bits_ &= ~kClosed;
  }
  constexpr Format(unsigned size_class, Pool pool)
      : bits_(static_cast<std::uint64_t>(pool) << kLinkShift | kFormatted | size_class) {}
  static constexpr Format tail_of(std::uint32_t head) { return {kExtentTail, static_cast<Pool>(head)}; }

  constexpr std::uint64_t bits() const { return bits_; }
  constexpr bool formatted() const { return (bits_ & kFormatted) != 0; }
  constexpr unsigned size_class() const { return bits_ & (kFormatted - 1); }
  // Whether the span is cut into blocks of up to kMaxBlockBytes.
  constexpr bool cut_up() const { return formatted() && size_class() < kSizeClasses; }
  // Not for a tail.
  constexpr Pool pool() const { return static_cast<Pool>(bits_ >> kLinkShift); }
  // Only for a tail.
  constexpr std::uint32_t head() const { return static_cast<std::uint32_t>(bits_ >> kLinkShift); }
  constexpr bool in(Pool wanted) const { return size_class() != kExtentTail && pool() == wanted; }
  constexpr bool closed() const { return (bits_ & kClosed) != 0; }
  constexpr Format closed(bool is) const { return Format{(bits_ & ~kClosed) | (is ? kClosed : 0)}; }
  constexpr bool operator==(const Format&) const = default;

 private:
  std::uint64_t bits_ = 0;
};

// A Format, with an epoch in bits 44..9 that every change raises, and `draining` in bit 8.
class SpanWord {
 public:
  constexpr explicit SpanWord(std::uint64_t bits) : bits_(bits) {}
  constexpr std::uint64_t bits() const { return bits_; }
  constexpr Format format() const { return Format{bits_}; }
  constexpr bool draining() const { return (bits_ & kDraining) != 0; }
  constexpr SpanWord formatted_as(Format format) const {
    return SpanWord{(((bits_ | (2 * kDraining - 1)) + 1) & ~Format::kMask) | format.bits()};
  }
  constexpr SpanWord drained() const { return SpanWord{formatted_as(format()).bits_ | kDraining}; }

 private:
  static constexpr std::uint64_t kDraining = 256;
  std::uint64_t bits_;
};

}  // namespace gracetree::host
