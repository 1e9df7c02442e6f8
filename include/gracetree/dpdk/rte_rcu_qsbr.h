/* This header provides DPDK's <rte_rcu_qsbr.h> with gracetree. Its folder must come before DPDK's on the
 * include path. */
#ifndef GRACETREE_DPDK_RTE_RCU_QSBR_H
#define GRACETREE_DPDK_RTE_RCU_QSBR_H

/* Programs expect these to come with DPDK's header. */
#include <inttypes.h>
#include <rte_atomic.h>
#include <rte_common.h>
#include <rte_compat.h>
#include <rte_debug.h>
#include <rte_ring.h>

#include "gracetree-qsbr.h"

#define RTE_RCU_QSBR_DQ_NAMESIZE RTE_RING_NAMESIZE

#endif
