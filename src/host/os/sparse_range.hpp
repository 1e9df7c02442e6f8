// Keeps mlockall(MCL_CURRENT) from filling a sparse mapping.
//
// The library defines mlockall() itself. It locks the listed ranges as their pages are used, and all else as
// the C library's does.
#pragma once

#include <cstddef>
#include <span>

namespace gracetree::host {

// Lists a range while it lives, unless the list is full. No lock is taken, so a fork() may come at any time.
class SparseRange {
 public:
  explicit SparseRange(std::span<const std::byte> range) noexcept;
  ~SparseRange();
  SparseRange(const SparseRange&) = delete;
  SparseRange& operator=(const SparseRange&) = delete;

 private:
  std::size_t index_ = 0;
};

}  // namespace gracetree::host
