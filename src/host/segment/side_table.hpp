// Where each block's state lies.
//
// A span has room for kMaxSpanBlocks states, in slices, and most spans use only their first slice. So the
// first slices of all spans lie side by side, where huge pages can hold them, and then all the second slices.
// A segment that was made before version 4 keeps each span's slices together instead.
#pragma once

#include <span>

#include "host/segment/layout.hpp"

namespace gracetree::host {

class SideTable {
 public:
  static constexpr std::uint32_t kSliceBlocks = 8192;

  // `made` is Header::shape.
  SideTable(std::span<Word> words, const Shape& made)
      : words_(words.data()),
        span_stride_(made.version < 4 ? kMaxSpanBlocks : kSliceBlocks),
        slice_stride_(made.version < 4 ? kSliceBlocks : std::size_t{made.spans} * kSliceBlocks) {}

  Word& operator[](BlockId block) const noexcept {
    return words_[block.span() * span_stride_ + block.index() / kSliceBlocks * slice_stride_ +
                  block.index() % kSliceBlocks];
  }
  std::span<std::byte> first_slice(std::uint32_t span) const noexcept {
    return {reinterpret_cast<std::byte*>(&(*this)[{span, 0}]), kSliceBlocks * sizeof(Word)};
  }
  bool first_slices_meet() const noexcept { return span_stride_ == kSliceBlocks; }

 private:
  Word* words_;
  std::size_t span_stride_;
  std::size_t slice_stride_;
};

}  // namespace gracetree::host
