/* This header has the inlined read side of the C interface and of liburcu's interface. Programs do not use it
 * directly. */
#ifndef GRACETREE_WATCH_H
#define GRACETREE_WATCH_H

#include <stdbool.h>
#include <stdint.h>

/* This has the layout of SafePointWatch in <gracetree/processor.hpp>, and the calls below do what its calls
 * do. */
struct gracetree_watch {
  const uint64_t* started;
  uint64_t seen;
  int64_t countdown;
  uint32_t guards;
  uint32_t detour;
  uint64_t* section;
  const bool* usable;
} __attribute__((may_alias));

enum {
  GRACETREE_WATCH_READY = 1,
  GRACETREE_WATCH_IN = 4,
  GRACETREE_WATCH_INTERRUPTED = 2,
  GRACETREE_WATCH_GUARDS = 0x7fffffff
};

/* Opens a section. It returns false if the library must finish that, and *swapped then says whether the
 * section's word has already been swapped. */
static __inline__ bool gracetree_watch_enter(struct gracetree_watch* watch, bool* swapped) {
  uint64_t ready = GRACETREE_WATCH_READY;
  if (watch->guards++ != 0) return true;
  *swapped = *watch->usable && __atomic_compare_exchange_n(watch->section, &ready, GRACETREE_WATCH_IN, false,
                                                           __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
  /* This orders the swap before the section's reads, as the swap itself does on x86. It pairs with the fence
   * of a retirement. */
#if !defined(__x86_64__)
  __atomic_thread_fence(__ATOMIC_SEQ_CST);
#endif
  return __builtin_expect(*swapped && __atomic_load_n(watch->started, __ATOMIC_RELAXED) == watch->seen, 1) !=
         0;
}

/* Ends a section, or returns false if the library must do that. */
static __inline__ bool gracetree_watch_leave(struct gracetree_watch* watch) {
  if (watch->guards != 1) {
    watch->guards -= (watch->guards & GRACETREE_WATCH_GUARDS) != 0 ? 1U : 0U;
    return true;
  }
  if (__builtin_expect(__atomic_load_n(&watch->detour, __ATOMIC_RELAXED) != 0 || !*watch->usable ||
                           __atomic_load_n(watch->started, __ATOMIC_RELAXED) != watch->seen,
                       0))
    return false;
  watch->guards = 0;
  /* The release makes the section's reads precede a free. */
  __atomic_store_n(watch->section, GRACETREE_WATCH_READY, __ATOMIC_RELEASE);
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  return true;
}

/* Returns whether a safe point must call the library. The loads are relaxed, because the library reads the
 * number again. */
static __inline__ bool gracetree_watch_due(struct gracetree_watch* watch) {
  return __builtin_expect(
             ((__atomic_load_n(watch->started, __ATOMIC_RELAXED) ^ watch->seen) |
              (__atomic_load_n(&watch->detour, __ATOMIC_RELAXED) & GRACETREE_WATCH_INTERRUPTED)) != 0 ||
                 --watch->countdown <= 0,
             0) != 0;
}

#endif
