/* This header provides liburcu's qsbr flavour. With URCU_API_MAP defined, it also gives the short names. */
#ifndef GRACETREE_URCU_QSBR_H
#define GRACETREE_URCU_QSBR_H
#include "gracetree-calls.h"
GRACETREE_URCU_FLAVOUR(urcu_qsbr_, urcu_qsbr_, qsbr)
GRACETREE_URCU_OLD_NAMES(_qsbr, qsbr)
#endif

#if defined(URCU_API_MAP) && !defined(GRACETREE_URCU_SHORT_QSBR)
#define GRACETREE_URCU_SHORT_QSBR
GRACETREE_URCU_FLAVOUR(rcu_, , qsbr)
#endif
