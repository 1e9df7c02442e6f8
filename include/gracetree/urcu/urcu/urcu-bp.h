/* liburcu's bp flavour. With URCU_API_MAP defined, it also gives the short names. */
#ifndef GRACETREE_URCU_BP_H
#define GRACETREE_URCU_BP_H
#include "gracetree-calls.h"
GRACETREE_URCU_FLAVOUR(urcu_bp_, urcu_bp_, locked)
/* Readers need nothing done around a fork(). */
GRACETREE_URCU_EMPTY(urcu_bp_before_fork)
GRACETREE_URCU_EMPTY(urcu_bp_after_fork_parent)
GRACETREE_URCU_EMPTY(urcu_bp_after_fork_child)
#define rcu_bp_before_fork urcu_bp_before_fork
#define rcu_bp_after_fork_parent urcu_bp_after_fork_parent
#define rcu_bp_after_fork_child urcu_bp_after_fork_child
#endif

#if defined(URCU_API_MAP) && !defined(GRACETREE_URCU_SHORT_LOCKED)
#define GRACETREE_URCU_SHORT_LOCKED
GRACETREE_URCU_FLAVOUR(rcu_, , locked)
#endif
