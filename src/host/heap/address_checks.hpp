// Shows AddressSanitizer which bytes of a heap the program may touch.
//
// It is off unless a file of the program is compiled with both GRACETREE_CHECKED and the sanitizer, since
// each block then takes a margin and each free a lock. The sanitizer's records are private to a process, and
// another process's allocation would not reach them. So only an anonymous domain is shown.
#pragma once

#include <algorithm>
#include <mutex>
#include <span>

#include "gracetree/types.hpp"

namespace gracetree::host {

class AddressChecks {
 public:
  // For the domains that are made from now on. Does nothing if the program has no sanitizer.
  static void turn_on() noexcept;

  AddressChecks(std::span<std::byte> heap, bool is_anonymous) noexcept;
  ~AddressChecks();
  AddressChecks(const AddressChecks&) = delete;
  AddressChecks& operator=(const AddressChecks&) = delete;

  bool on() const noexcept { return on_; }
  // What to allocate for so many bytes, so that an overflow does not land in the next block. It keeps the
  // block's alignment.
  std::size_t with_margin(std::size_t bytes) const noexcept {
    return on_ ? std::min(bytes + 64, kMaxBlockBytes) : bytes;
  }
  // The program may touch the first `bytes` of the block, and no others.
  void allow(std::span<std::byte> block, std::size_t bytes) noexcept {
    if (on_) [[unlikely]]
      mark(block, bytes);
  }
  void allow(std::span<std::byte> range) noexcept { allow(range, range.size()); }
  // Runs `free`, and forbids the block if that returns true. An allocator that claims the block meanwhile
  // allows it afterwards.
  bool forbid_if(std::span<std::byte> block, const auto& free) noexcept {
    const std::scoped_lock lock(mutex_);
    const bool freed = free();
    if (freed) mark(block, 0);
    return freed;
  }

 private:
  void mark(std::span<std::byte> block, std::size_t allowed) noexcept;

  const bool on_;
  std::span<std::byte> heap_;
  std::recursive_mutex mutex_;
  std::byte* forbidden_end_;  // guarded by mutex_
};

}  // namespace gracetree::host
