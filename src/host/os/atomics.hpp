// The few atomic idioms that the tracker is built from.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <cstring>

#include "gracetree/types.hpp"

namespace gracetree::host {

using Word = std::atomic<std::uint64_t>;
static_assert(Word::is_always_lock_free, "words are shared between processes and with signal handlers");

inline constexpr auto kRelaxed = std::memory_order_relaxed;
inline constexpr auto kAcquire = std::memory_order_acquire;
inline constexpr auto kRelease = std::memory_order_release;

// Orders earlier stores before later loads.
inline void full_fence() noexcept { std::atomic_thread_fence(std::memory_order_seq_cst); }

// Orders a thread's steps as its own signal handlers, and those who adopt it after death, see them.
inline void compiler_fence() noexcept { std::atomic_signal_fence(std::memory_order_seq_cst); }

// full_fence() directly after a read-modify-write, which on x86 is one already.
inline void fence_after_swap() noexcept {
#if defined(__x86_64__)
  compiler_fence();
#else
  full_fence();
#endif
}

inline bool swap_if(Word& word, std::uint64_t expected, std::uint64_t desired) noexcept {
  return word.compare_exchange_strong(expected, desired);
}

// Atomic maximum, by distance so that it survives wrap. True if this call raised the word.
inline bool raise(Word& word, std::uint64_t value) noexcept {
  std::uint64_t seen = word.load(kAcquire);
  while (static_cast<std::int64_t>(value - seen) > 0) {
    if (word.compare_exchange_weak(seen, value)) return true;
  }
  return false;
}

constexpr std::uint64_t bit(std::uint64_t index) { return std::uint64_t{1} << (index % 64); }

// Leaves the line shared if the bit is set already.
inline void set_bit(Word& word, std::uint64_t index) noexcept {
  if ((word.load() & bit(index)) == 0) word.fetch_or(bit(index));
}

template <class Visit>
void for_each_bit(std::uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<unsigned>(std::countr_zero(bits)));
}

template <class Visit>
void for_each_in_bitmap(std::span<const Word> bitmap, Visit visit) {
  for (std::size_t word = 0; word < bitmap.size(); ++word) {
    for_each_bit(bitmap[word].load(), [&](unsigned place) { visit(word * 64 + place); });
  }
}

// A grace-period number in shared memory that only moves forward.
class Watermark {
 public:
  Ticket load() const noexcept { return Ticket{number_.load(kAcquire)}; }
  bool raise_to(Ticket ticket) noexcept { return raise(number_, ticket.number()); }
  // For a watermark with one writer.
  void store(Ticket ticket) noexcept { number_.store(ticket.number(), kRelease); }
  const Word& word() const noexcept { return number_; }

 private:
  Word number_;
};

// A plain struct kept as words, so that it may be read while it is rewritten. The reader must check
// afterwards, by some other word, that it was not.
template <class T>
class Racy {
 public:
  // Inlined and unrolled, so that the fields go straight between registers and the words.
  [[gnu::always_inline]] void store(const T& value) noexcept {
    // Pairs with the fence in load(): a reader that sees any new word also sees what outdated the old.
    std::atomic_thread_fence(kRelease);
#pragma GCC unroll 16
    for (std::size_t i = 0; i < words_.size(); ++i) {
      std::uint64_t word = 0;
      std::memcpy(&word, reinterpret_cast<const std::byte*>(&value) + 8 * i, 8);
      words_[i].store(word, kRelaxed);
    }
  }
  [[gnu::always_inline]] T load() const noexcept {
    T value;
#pragma GCC unroll 16
    for (std::size_t i = 0; i < words_.size(); ++i) {
      const std::uint64_t word = words_[i].load(kRelaxed);
      std::memcpy(reinterpret_cast<std::byte*>(&value) + 8 * i, &word, 8);
    }
    std::atomic_thread_fence(kAcquire);  // pairs with the fence in store()
    return value;
  }

 private:
  static_assert(std::is_trivially_copyable_v<T> && sizeof(T) % 8 == 0);
  std::array<Word, sizeof(T) / 8> words_;
};

}  // namespace gracetree::host
