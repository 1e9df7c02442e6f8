// The cores that a thread may run on.
#pragma once

#include <sched.h>

#include <array>
#include <bit>
#include <cstdint>
#include <optional>

namespace gracetree::host {

class CoreSet {
 public:
  static constexpr unsigned kMaxCores = 8192;

  static CoreSet of(unsigned core) noexcept {
    CoreSet set;
    set.add(core);
    return set;
  }
  void add(unsigned core) noexcept { words_[core % kMaxCores / 64] |= std::uint64_t{1} << core % 64; }
  unsigned count() const noexcept {
    unsigned total = 0;
    for (const std::uint64_t word : words_) total += word != 0 ? std::popcount(word) : 0;
    return total;
  }
  // `index` is less than count().
  unsigned nth(unsigned index) const noexcept {
    unsigned word = 0;
    for (; index >= static_cast<unsigned>(std::popcount(words_[word])); ++word)
      index -= std::popcount(words_[word]);
    std::uint64_t bits = words_[word];
    for (; index > 0; --index) bits &= bits - 1;
    return word * 64 + std::countr_zero(bits);
  }
  bool operator==(const CoreSet&) const = default;

  // The calling thread's. Nothing, or false, if the call fails.
  static std::optional<CoreSet> own() noexcept {
    CoreSet set;
    if (sched_getaffinity(0, sizeof set.words_, reinterpret_cast<cpu_set_t*>(set.words_.data())) != 0)
      return std::nullopt;
    return set;
  }
  bool make_own() const noexcept { return give_to(0); }
  bool give_to(pid_t thread) const noexcept {
    return sched_setaffinity(thread, sizeof words_, reinterpret_cast<const cpu_set_t*>(words_.data())) == 0;
  }

 private:
  std::array<std::uint64_t, kMaxCores / 64> words_{};
};

}  // namespace gracetree::host
