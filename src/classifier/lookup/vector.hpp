// The loops that run for every packet are compiled once for every
// width of vector and chosen at run time, so that the build itself suits any x86-64.
#pragma once

#include <cstdint>

// The thread sanitizer would take a vector load of atomic slots for a race.
#if defined(__x86_64__) && !defined(GRACETREE_SANITIZED)
#include <emmintrin.h>
#define GRACETREE_CLASSIFIER_X86
#endif

namespace gracetree::classifier {

enum class Vectors : std::uint8_t { kBaseline, kAvx2, kAvx512 };

// Fewer items than this are quicker one at a time.
inline constexpr std::size_t kFewForVectors = 4;

// The widest that this machine has. Tests and benchmarks lower it.
extern Vectors vectors_in_use;

#ifdef GRACETREE_CLASSIFIER_X86
template <typename Work>
[[gnu::target("avx2,bmi,bmi2,popcnt"), gnu::flatten]] void with_avx2(Work work) {
  work();
}

template <typename Work>
[[gnu::target("avx512f,avx512dq,avx512bw,avx512vl,bmi,bmi2,popcnt"), gnu::flatten]] void with_avx512(
    Work work) {
  work();
}
#endif

// GCC takes a function that only prefetches for one with no effect, and may drop the calls to it.
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");
}

// `a <= b ? yes : no`, without the branch that compilers make of it.
template <typename T>
T if_at_most(std::uint64_t a, std::uint64_t b, T yes, T no) {
#ifdef GRACETREE_CLASSIFIER_X86
  asm("cmp %2, %1; cmova %3, %0" : "+r"(yes) : "r"(a), "re"(b), "r"(no) : "cc");
  return yes;
#else
  return a <= b ? yes : no;
#endif
}

// Runs `work`, compiled with all that it calls for the vectors in use.
template <typename Work>
void vectorized(Work work) {
#ifdef GRACETREE_CLASSIFIER_X86
  if (vectors_in_use == Vectors::kAvx512) return with_avx512(work);
  if (vectors_in_use == Vectors::kAvx2) return with_avx2(work);
#endif
  work();
}

}  // namespace gracetree::classifier
