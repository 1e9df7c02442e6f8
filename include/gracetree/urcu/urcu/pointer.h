/* liburcu's calls on shared pointers. The acquire in rcu_dereference pairs with the release in the others. */
#ifndef GRACETREE_URCU_POINTER_H
#define GRACETREE_URCU_POINTER_H

/* Programs expect these of liburcu's helpers to come with the pointer calls. */
#if __has_include(<urcu/uatomic.h>)
#include <urcu/arch.h>
#include <urcu/compiler.h>
#include <urcu/uatomic.h>
#endif

/* These two take the variable. */
#define rcu_dereference(pointer) __atomic_load_n(&(pointer), __ATOMIC_ACQUIRE)
#define rcu_assign_pointer(pointer, value) rcu_set_pointer(&(pointer), value)

/* These take its address. The last two give the earlier value. */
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

#endif
