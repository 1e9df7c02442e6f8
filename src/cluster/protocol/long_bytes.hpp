// Room for the bytes of a large record.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <string>

namespace gracetree::protocol {

/// As reserve(), but asks for huge pages. Faulting in small ones costs 25 times what copying into them does.
inline void reserve_long(std::string& bytes, std::size_t size) {
  if (size <= bytes.capacity()) return;
  bytes.reserve(size);
  constexpr std::size_t kHugePageBytes = 2 << 20;
  void* first = bytes.data();
  if (std::align(kHugePageBytes, kHugePageBytes, first, size) != nullptr)
    ::madvise(first, size - size % kHugePageBytes, MADV_HUGEPAGE);
}

}  // namespace gracetree::protocol
