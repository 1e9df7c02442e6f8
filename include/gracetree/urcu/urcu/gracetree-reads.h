/* This is the inlined read side of liburcu's flavours. Programs include a flavour's header, and not this one.
 *
 * Each call does the usual case as <gracetree/rcu.hpp> would, and leaves any other to the library. */
#ifndef GRACETREE_URCU_READS_H
#define GRACETREE_URCU_READS_H

#include <stddef.h>

#include "../../watch.h"

#ifdef __cplusplus
extern "C" {
#endif

/* This has the layout of ThreadRegions in <gracetree/rcu.hpp>. A Processor begins with its watch. */
struct gracetree_urcu_regions {
  struct gracetree_watch* watch;
  unsigned open;
  bool in_call;
} __attribute__((may_alias));

struct gracetree_urcu_reader {
  /* This is null before the thread's first call. */
  struct gracetree_urcu_regions* regions;
  unsigned locks;
  /* This is set while a qsbr thread runs a deferred function offline. */
  bool online_at_lock;
};
extern __thread struct gracetree_urcu_reader gracetree_urcu_self;

void gracetree_urcu_read_lock(void);
void gracetree_urcu_read_unlock(void);
void gracetree_urcu_quiescent_state(void);
void gracetree_urcu_begin_reading(void);
void gracetree_urcu_finish_lock(bool swapped);
void gracetree_urcu_finish_unlock(void);

/* The fences pair with a signal handler on this thread. */
static __inline__ void gracetree_urcu_mark(struct gracetree_urcu_regions* regions, bool in_call) {
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
  regions->in_call = in_call;
  __atomic_signal_fence(__ATOMIC_SEQ_CST);
}

static __inline__ bool gracetree_urcu_needs_library(const struct gracetree_urcu_regions* regions) {
  return __builtin_expect(regions == NULL || regions->watch == NULL || regions->in_call, 0) != 0;
}

static __inline__ void gracetree_urcu_lock(void) {
  struct gracetree_urcu_reader* self = &gracetree_urcu_self;
  struct gracetree_urcu_regions* regions = self->regions;
  bool swapped = false;
  if (gracetree_urcu_needs_library(regions)) {
    gracetree_urcu_read_lock();
    return;
  }
  gracetree_urcu_mark(regions, true);
  ++self->locks;
  ++regions->open;
  if (!gracetree_watch_enter(regions->watch, &swapped)) gracetree_urcu_finish_lock(swapped);
  gracetree_urcu_mark(regions, false);
}

static __inline__ void gracetree_urcu_unlock(void) {
  struct gracetree_urcu_reader* self = &gracetree_urcu_self;
  struct gracetree_urcu_regions* regions = self->regions;
  if (gracetree_urcu_needs_library(regions) || __builtin_expect(self->locks == 0, 0)) {
    gracetree_urcu_read_unlock();
    return;
  }
  gracetree_urcu_mark(regions, true);
  --self->locks;
  --regions->open;
  if (!gracetree_watch_leave(regions->watch)) gracetree_urcu_finish_unlock();
  gracetree_urcu_mark(regions, false);
}

static __inline__ void gracetree_urcu_qsbr_lock(void) {
  if (__builtin_expect(gracetree_urcu_self.online_at_lock, 0)) gracetree_urcu_begin_reading();
}

static __inline__ void gracetree_urcu_quiescent(void) {
  const struct gracetree_urcu_regions* regions = gracetree_urcu_self.regions;
  if (__builtin_expect(regions == NULL || regions->watch == NULL, 0) || gracetree_watch_due(regions->watch))
    gracetree_urcu_quiescent_state();
}

#ifdef __cplusplus
}
#endif

#endif
