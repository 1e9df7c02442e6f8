// Places for threads, contiguous and on huge pages, which is how a scan over all of them runs fastest.
#pragma once

#include <sys/mman.h>

#include <cstdlib>
#include <cstring>
#include <memory>
#include <mutex>
#include <new>
#include <stdexcept>
#include <vector>

namespace gracetree::peers {

template <class T>
using HugeMemory = std::unique_ptr<T, decltype(&std::free)>;

template <class T>
HugeMemory<T> zeroed_huge_memory(std::size_t bytes) {
  constexpr std::size_t kHugePage = 2 << 20;
  bytes = (bytes + kHugePage - 1) / kHugePage * kHugePage;
  void* const memory = std::aligned_alloc(kHugePage, bytes);
  if (memory == nullptr) throw std::bad_alloc();
  madvise(memory, bytes, MADV_HUGEPAGE);
  return {static_cast<T*>(std::memset(memory, 0, bytes)), &std::free};
}

// Hands out the numbers below a limit, lowest first.
class ThreadIds {
 public:
  explicit ThreadIds(unsigned limit) {
    while (limit != 0) free_.push_back(--limit);
  }
  unsigned take() {
    const std::scoped_lock lock(mutex_);
    if (free_.empty()) throw std::length_error("more threads than the tracker was set up for");
    const unsigned id = free_.back();
    free_.pop_back();
    return id;
  }
  void give_back(unsigned id) {
    const std::scoped_lock lock(mutex_);
    free_.push_back(id);
  }

 private:
  std::mutex mutex_;
  std::vector<unsigned> free_;
};

}  // namespace gracetree::peers
