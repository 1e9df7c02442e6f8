// Storage for random lookups in tables far larger than the cache: on huge pages, and open to prefetching.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>
#include <utility>

#include "input.hpp"

namespace checker {

inline std::uint64_t mix(std::uint64_t value) {
  value *= 0x9E37'79B9'7F4A'7C15;
  return value ^ (value >> 32);
}

/// Starts as zero bytes.
template <class T>
class HugeArray {
 public:
  explicit HugeArray(std::size_t size) : items_(nullptr, Unmap{size * sizeof(T)}) {
    void* const memory =
        mmap(nullptr, size * sizeof(T), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    madvise(memory, size * sizeof(T), MADV_HUGEPAGE);
    items_.reset(static_cast<T*>(memory));
  }
  T& operator[](std::size_t index) const { return items_.get()[index]; }

 private:
  struct Unmap {
    std::size_t bytes;
    void operator()(T* items) const { munmap(items, bytes); }
  };
  std::unique_ptr<T, Unmap> items_;
};

/// A hash map with linear probing and one cache line for each entry. Tag 0 is never present. An insertion or
/// an erasure moves other entries.
template <class Value>
class TagTable {
 public:
  void prefetch(Tag tag) const { __builtin_prefetch(&entries_[mix(tag) & mask_]); }

  Value* find(Tag tag) const {
    Entry& entry = entries_[place_of(tag)];
    return entry.tag == 0 ? nullptr : &entry.value;
  }
  /// Null if the tag is there already.
  Value* insert(Tag tag, const Value& value) {
    make_room();
    Entry& entry = entries_[place_of(tag)];
    if (entry.tag != 0) return nullptr;
    ++size_;
    return &(entry = {tag, value}).value;
  }
  void erase(Tag tag) {
    std::size_t hole = place_of(tag);
    if (entries_[hole].tag == 0) return;
    for (std::size_t next = (hole + 1) & mask_; entries_[next].tag != 0; next = (next + 1) & mask_) {
      const bool probed_past_hole = ((next - mix(entries_[next].tag)) & mask_) >= ((next - hole) & mask_);
      if (probed_past_hole) entries_[std::exchange(hole, next)] = entries_[next];
    }
    entries_[hole].tag = 0;
    --size_;
  }
  template <class Visit>
  void for_each(Visit visit) const {
    for (std::size_t place = 0; place <= mask_; ++place) {
      if (entries_[place].tag != 0) visit(entries_[place].tag, std::as_const(entries_[place].value));
    }
  }

 private:
  struct alignas(64) Entry {
    Tag tag;
    Value value;
  };

  std::size_t place_of(Tag tag) const {
    std::size_t place = mix(tag) & mask_;
    while (entries_[place].tag != tag && entries_[place].tag != 0) place = (place + 1) & mask_;
    return place;
  }
  // Faulting in a large array at once can take seconds, and producers wait meanwhile inside their sections.
  // So each of the last insertions before a doubling touches one page of the next array.
  void make_room() {
    constexpr std::size_t kEntriesPerPage = 4096 / sizeof(Entry);
    const std::size_t insertions_left = (mask_ + 1) / 2 - size_;
    if (insertions_left * kEntriesPerPage < 2 * (mask_ + 1)) next_[insertions_left * kEntriesPerPage].tag = 0;
    if (insertions_left == 0) grow();
  }
  void grow() {
    const std::size_t old_size = mask_ + 1;
    const HugeArray<Entry> old =
        std::exchange(entries_, std::exchange(next_, HugeArray<Entry>(4 * old_size)));
    mask_ = 2 * old_size - 1;
    for (std::size_t place = 0; place < old_size; ++place) {
      if (old[place].tag != 0) entries_[place_of(old[place].tag)] = old[place];
    }
  }

  std::size_t size_ = 0;
  std::size_t mask_ = 255;
  HugeArray<Entry> entries_{mask_ + 1};
  HugeArray<Entry> next_{2 * (mask_ + 1)};
};

}  // namespace checker
