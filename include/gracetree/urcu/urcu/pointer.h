/* These are liburcu's calls on shared pointers. The acquire in rcu_dereference pairs with the release in the
 * others. */
#ifndef GRACETREE_URCU_POINTER_H
#define GRACETREE_URCU_POINTER_H

/* Programs expect these of liburcu's helpers to come with the pointer calls. */
#if __has_include(<urcu/uatomic.h>)
#include <urcu/arch.h>
#include <urcu/compiler.h>
#include <urcu/uatomic.h>
#endif

/* _rcu_dereference and its like need nothing of a flavour, so liburcu's own serve. */
#if defined(_LGPL_SOURCE) && __has_include(<urcu/static/pointer.h>)
#include <urcu/static/pointer.h>
#endif

#if defined(__SANITIZE_THREAD__)
#define GRACETREE_URCU_SANITIZED
#elif defined(__has_feature)
#if __has_feature(thread_sanitizer)
#define GRACETREE_URCU_SANITIZED
#endif
#endif

/* These two take the variable. Without _LGPL_SOURCE liburcu also lets rcu_dereference take a cast, or any
 * other value. The assembly makes the compiler read it once, and here. ThreadSanitizer must see an atomic
 * load. */
#if defined(_LGPL_SOURCE) || defined(GRACETREE_URCU_SANITIZED)
#define rcu_dereference(pointer) __atomic_load_n(&(pointer), __ATOMIC_ACQUIRE)
#else
#define rcu_dereference(pointer)                       \
  __extension__({                                      \
    __typeof__(1 ? (pointer) : 0) gracetree_loaded;    \
    __asm__ __volatile__("" ::: "memory");             \
    gracetree_loaded = (pointer);                      \
    __asm__ __volatile__("" : "+r"(gracetree_loaded)); \
    __atomic_thread_fence(__ATOMIC_ACQUIRE);           \
    gracetree_loaded;                                  \
  })
#endif
#define rcu_assign_pointer(pointer, value) rcu_set_pointer(&(pointer), value)

/* These take the variable's address. The last two return its earlier value. */
#define rcu_set_pointer(address, value)                            \
  __extension__({                                                  \
    __typeof__(*(address)) gracetree_stored = (value);             \
    __atomic_store_n(address, gracetree_stored, __ATOMIC_RELEASE); \
  })
#define rcu_xchg_pointer(address, value)                               \
  __extension__({                                                      \
    __typeof__(*(address)) gracetree_swapped = (value);                \
    __atomic_exchange_n(address, gracetree_swapped, __ATOMIC_SEQ_CST); \
  })
#define rcu_cmpxchg_pointer(address, expected, value)                            \
  __extension__({                                                                \
    __typeof__(*(address)) gracetree_expected = (expected);                      \
    __typeof__(*(address)) gracetree_desired = (value);                          \
    __sync_val_compare_and_swap(address, gracetree_expected, gracetree_desired); \
  })

/* liburcu exports these four as functions. */
static __inline__ void* rcu_dereference_sym(void* pointer) { return rcu_dereference(pointer); }
static __inline__ void* rcu_set_pointer_sym(void** address, void* value) {
  rcu_set_pointer(address, value);
  return value;
}
static __inline__ void* rcu_xchg_pointer_sym(void** address, void* value) {
  return rcu_xchg_pointer(address, value);
}
static __inline__ void* rcu_cmpxchg_pointer_sym(void** address, void* expected, void* value) {
  return rcu_cmpxchg_pointer(address, expected, value);
}

#endif
