// Run-time choice of AVX-512 for the loops that run for every packet. The build itself targets any x86-64.
#pragma once

// The thread sanitizer would take a vector load of atomic slots for a race.
#if defined(__x86_64__) && !defined(GRACETREE_SANITIZED)
#include <emmintrin.h>
#define GRACETREE_CLASSIFIER_X86
#define GRACETREE_AVX512 \
  gnu::target("avx512f,avx512cd,avx512dq,avx512bw,avx512vl,avx512vbmi2,bmi,bmi2,popcnt")
#endif

namespace gracetree::classifier {

// Whether this machine has AVX-512. Tests and benchmarks clear it to run the portable code.
extern bool use_avx512;

#ifdef GRACETREE_CLASSIFIER_X86
// Compiles `work`, and all that it calls, for AVX-512.
template <typename Work>
[[GRACETREE_AVX512, gnu::flatten]] void with_avx512(Work work) {
  work();
}
#endif

// Runs portable code, compiled for the widest vectors that the machine has.
template <typename Work>
void vectorized(Work work) {
#ifdef GRACETREE_CLASSIFIER_X86
  if (use_avx512) return with_avx512(work);
#endif
  work();
}

}  // namespace gracetree::classifier
