#include "classifier/forest/scratch.hpp"

#include <sys/mman.h>

#include <atomic>

namespace gracetree::classifier {
namespace {

constexpr std::size_t kLeastMapped = 4 << 20;

std::atomic<std::uint64_t> limit = UINT64_MAX, taken = 0;

void* map_huge_pages(std::size_t bytes) {
  void* const memory = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  ::madvise(memory, bytes, MADV_HUGEPAGE);
  return memory;
}

}  // namespace

void limit_scratch(std::uint64_t bytes) { limit = bytes; }

void* take_scratch(std::size_t bytes) try {
  if (taken.fetch_add(bytes) + bytes > limit) throw std::bad_alloc();
  return bytes < kLeastMapped ? ::operator new(bytes) : map_huge_pages(bytes);
} catch (const std::bad_alloc&) {
  taken -= bytes;
  throw;
}

void give_back_scratch(void* memory, std::size_t bytes) noexcept {
  if (bytes < kLeastMapped) {
    ::operator delete(memory);
  } else {
    ::munmap(memory, bytes);
  }
  taken -= bytes;
}

}  // namespace gracetree::classifier
