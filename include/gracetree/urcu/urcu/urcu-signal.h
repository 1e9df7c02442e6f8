/* This header provides liburcu's signal flavour. With URCU_API_MAP defined, it also gives the short names. */
#ifndef GRACETREE_URCU_SIGNAL_H
#define GRACETREE_URCU_SIGNAL_H
#include "gracetree-calls.h"
GRACETREE_URCU_FLAVOUR(urcu_signal_, urcu_signal_, locked)
GRACETREE_URCU_OLD_NAMES(_sig, locked)
#endif

#if defined(URCU_API_MAP) && !defined(GRACETREE_URCU_SHORT_LOCKED)
#define GRACETREE_URCU_SHORT_LOCKED
GRACETREE_URCU_FLAVOUR(rcu_, , locked)
#endif
