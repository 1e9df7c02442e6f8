/* This header provides liburcu's mb flavour. With URCU_API_MAP defined, it also gives the short names. */
#ifndef GRACETREE_URCU_MB_H
#define GRACETREE_URCU_MB_H
#include "gracetree-calls.h"
GRACETREE_URCU_FLAVOUR(urcu_mb_, urcu_mb_, locked)
GRACETREE_URCU_OLD_NAMES(_mb, locked)
#endif

#if defined(URCU_API_MAP) && !defined(GRACETREE_URCU_SHORT_LOCKED)
#define GRACETREE_URCU_SHORT_LOCKED
GRACETREE_URCU_FLAVOUR(rcu_, , locked)
#endif
