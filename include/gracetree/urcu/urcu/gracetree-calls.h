/* This header declares liburcu's calls, which use the process's default domain. Programs include a flavour's
 * header, and not this one.
 *
 * The memb, mb, signal and bp flavours share one implementation, called "locked", and the qsbr flavour has
 * another. Each call is declared under liburcu's name and linked under gracetree's, so a program that also
 * links liburcu cannot mix the two up. */
#ifndef GRACETREE_URCU_CALLS_H
#define GRACETREE_URCU_CALLS_H

#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>

#include "pointer.h"

/* Programs expect these of liburcu's helpers to come with a flavour. */
#if __has_include(<urcu/wfcqueue.h>)
#include <urcu/tls-compat.h>
#include <urcu/wfcqueue.h>
#endif

#include "gracetree-reads.h"
#include "gracetree-types.h"

#ifdef __cplusplus
#define GRACETREE_URCU_EXTERN extern "C"
#else
#define GRACETREE_URCU_EXTERN extern
#endif

/* NOLINTBEGIN(bugprone-macro-parentheses): the arguments are parts of declarations */
#define GRACETREE_URCU_CALL(declaration, symbol) \
  GRACETREE_URCU_EXTERN declaration __asm__("gracetree_urcu_" #symbol);
#define GRACETREE_URCU_EMPTY(name) \
  static __inline__ __attribute__((unused)) void name(void) {}
#define GRACETREE_URCU_INLINE(name, body) \
  static __inline__ __attribute__((unused)) void name(void) { gracetree_urcu_##body(); }

#define GRACETREE_URCU_READS_locked(rcu, end)          \
  GRACETREE_URCU_INLINE(rcu##read_lock##end, lock)     \
  GRACETREE_URCU_INLINE(rcu##read_unlock##end, unlock) \
  GRACETREE_URCU_EMPTY(rcu##quiescent_state##end)      \
  GRACETREE_URCU_EMPTY(rcu##thread_offline##end)       \
  GRACETREE_URCU_EMPTY(rcu##thread_online##end)

#define GRACETREE_URCU_READS_qsbr(rcu, end)                                \
  GRACETREE_URCU_INLINE(rcu##read_lock##end, qsbr_lock)                    \
  GRACETREE_URCU_EMPTY(rcu##read_unlock##end)                              \
  GRACETREE_URCU_INLINE(rcu##quiescent_state##end, quiescent)              \
  GRACETREE_URCU_CALL(void rcu##thread_offline##end(void), thread_offline) \
  GRACETREE_URCU_CALL(void rcu##thread_online##end(void), thread_online)

/* liburcu's inline forms of the read side have names that begin with an underscore. */
#ifdef _LGPL_SOURCE
#define GRACETREE_URCU_INLINE_NAMES(rcu, end, kind) \
  GRACETREE_URCU_READS_##kind(rcu, end)             \
      GRACETREE_URCU_CALL(int rcu##read_ongoing##end(void), kind##_read_ongoing)
#else
#define GRACETREE_URCU_INLINE_NAMES(rcu, end, kind)
#endif

/* Declares one flavour. `rcu` is the prefix of the calls whose short names begin with rcu_, and `bare` that
 * of the others. `end` follows each name. */
/* clang-format off */
#define GRACETREE_URCU_NAMES(rcu, bare, end, kind)                                                                      \
  GRACETREE_URCU_READS_##kind(rcu, end)                                                                                 \
  GRACETREE_URCU_INLINE_NAMES(_##rcu, end, kind)                                                                        \
  GRACETREE_URCU_EMPTY(rcu##init##end)                                                                                  \
  GRACETREE_URCU_CALL(const struct rcu_flavor_struct rcu##flavor##end, kind##_flavor)                                   \
  GRACETREE_URCU_CALL(void rcu##register_thread##end(void), kind##_register_thread)                                     \
  GRACETREE_URCU_CALL(void rcu##unregister_thread##end(void), kind##_unregister_thread)                                 \
  GRACETREE_URCU_CALL(int rcu##read_ongoing##end(void), kind##_read_ongoing)                                            \
  GRACETREE_URCU_CALL(void bare##synchronize_rcu##end(void), kind##_synchronize)                                        \
  GRACETREE_URCU_CALL(void bare##call_rcu##end(struct rcu_head*, void (*)(struct rcu_head*)), kind##_call)              \
  GRACETREE_URCU_CALL(void rcu##barrier##end(void), kind##_barrier)                                                     \
  GRACETREE_URCU_CALL(void bare##defer_rcu##end(void (*)(void*), void*), kind##_defer)                                  \
  GRACETREE_URCU_CALL(int rcu##defer_register_thread##end(void), defer_register_thread)                                 \
  GRACETREE_URCU_CALL(void rcu##defer_unregister_thread##end(void), kind##_defer_barrier_thread)                        \
  GRACETREE_URCU_CALL(void rcu##defer_barrier##end(void), kind##_defer_barrier)                                         \
  GRACETREE_URCU_CALL(void rcu##defer_barrier_thread##end(void), kind##_defer_barrier_thread)                           \
  GRACETREE_URCU_CALL(struct urcu_gp_poll_state bare##start_poll_synchronize_rcu##end(void), kind##_start_poll)         \
  GRACETREE_URCU_CALL(bool bare##poll_state_synchronize_rcu##end(struct urcu_gp_poll_state), kind##_poll)               \
  GRACETREE_URCU_CALL(void bare##call_rcu_before_fork##end(void), before_fork)                                          \
  GRACETREE_URCU_CALL(void bare##call_rcu_after_fork_parent##end(void), after_fork_parent)                              \
  GRACETREE_URCU_CALL(void bare##call_rcu_after_fork_child##end(void), after_fork_child)                                \
  GRACETREE_URCU_CALL(struct call_rcu_data* bare##create_call_rcu_data##end(unsigned long, int), kind##_create_helper)  \
  GRACETREE_URCU_CALL(void bare##call_rcu_data_free##end(struct call_rcu_data*), free_helper)                           \
  GRACETREE_URCU_CALL(struct call_rcu_data* bare##get_default_call_rcu_data##end(void), kind##_default_helper)          \
  GRACETREE_URCU_CALL(struct call_rcu_data* bare##get_call_rcu_data##end(void), kind##_current_helper)                  \
  GRACETREE_URCU_CALL(struct call_rcu_data* bare##get_cpu_call_rcu_data##end(int), kind##_cpu_helper)                   \
  GRACETREE_URCU_CALL(int bare##set_cpu_call_rcu_data##end(int, struct call_rcu_data*), kind##_set_cpu_helper)          \
  GRACETREE_URCU_CALL(struct call_rcu_data* bare##get_thread_call_rcu_data##end(void), kind##_thread_helper)            \
  GRACETREE_URCU_CALL(void bare##set_thread_call_rcu_data##end(struct call_rcu_data*), kind##_set_thread_helper)        \
  GRACETREE_URCU_CALL(pthread_t bare##get_call_rcu_thread##end(struct call_rcu_data*), thread_of_helper)                \
  GRACETREE_URCU_CALL(int bare##create_all_cpu_call_rcu_data##end(unsigned long), kind##_create_cpu_helpers)            \
  GRACETREE_URCU_CALL(void bare##free_all_cpu_call_rcu_data##end(void), kind##_free_cpu_helpers)
#define GRACETREE_URCU_FLAVOUR(rcu, bare, kind) GRACETREE_URCU_NAMES(rcu, bare, , kind)
/* These are the names from before liburcu 0.11, such as synchronize_rcu_bp, which liburcu still provides. */
#define GRACETREE_URCU_OLD_NAMES(end, kind) GRACETREE_URCU_NAMES(rcu_, , end, kind)
/* clang-format on */
/* NOLINTEND(bugprone-macro-parentheses) */

#endif
