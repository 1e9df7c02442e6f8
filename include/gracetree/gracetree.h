/* This is the C interface, for C99 or later with GCC or Clang. Each call follows the rules of the C++ call
 * with the same name, in <gracetree/domain.hpp> or <gracetree/processor.hpp>. The read side is inlined.
 *
 *   gracetree_domain* domain = gracetree_open("routes", NULL);
 *   gracetree_slot* slot = gracetree_root(domain, "default");
 *   gracetree_processor* self = gracetree_register(domain, "reader");
 *   gracetree_lock(self);
 *   const struct route* route = gracetree_read(self, slot);
 *   gracetree_unlock(self);
 *
 * A call that sets something up returns NULL, false or 0 if it fails, and gracetree_last_error() then gives
 * the cause. The other calls that can fail return a status. */
#ifndef GRACETREE_GRACETREE_H
#define GRACETREE_GRACETREE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "watch.h"
#ifdef GRACETREE_CHECKED
#include "address_checks.h"
#endif

#ifdef __cplusplus
extern "C" {
#endif

typedef enum gracetree_status {
  GRACETREE_OK,
  GRACETREE_CONFLICT,    /* the slot did not hold the expected value */
  GRACETREE_OVER_LIMIT,  /* retired bytes are at the cap, or an expedited request was refused */
  GRACETREE_HEAP_FULL,   /* the domain's heap is used up */
  GRACETREE_MEMORY_FULL, /* the segment's file system, or the process's own memory, is full */
  GRACETREE_IN_SECTION,  /* the call would wait for its own caller */
  GRACETREE_TIMED_OUT,
  GRACETREE_INVALID
} gracetree_status;

/* Describes a status in a few words. The text stays valid for the life of the program. */
const char* gracetree_status_text(gracetree_status status);
/* Says why this thread's latest failed call returned NULL, false or 0. */
const char* gracetree_last_error(void);

/* Domains */

typedef struct gracetree_domain gracetree_domain;

/* A slot is a shared pointer to a block of the domain's heap. Zeroed memory is a null slot. Change a slot
 * only through the calls below. */
typedef struct gracetree_slot {
  uint64_t bits;
} gracetree_slot;

/* A reference names a block in the same way in every process. It also carries a tag of 16 bits for your own
 * use. The null reference is 0. */
typedef uint64_t gracetree_ref;

/* A report describes a problem, such as a stalled reader. Its strings are valid until the callback
 * returns. */
typedef struct gracetree_report {
  const char* kind; /* as in `gracetree watch --json` */
  const char* name;
  const char* text; /* the whole report, on one line */
  int process;
  int thread;
  uint64_t age_ns;
} gracetree_report;

/* Says what a safe point may do on a core that other threads need too. See Sharing in
 * <gracetree/domain.hpp>. */
typedef enum gracetree_sharing {
  GRACETREE_SHARING_DEFAULT,
  GRACETREE_SHARING_NEVER_YIELD,
  GRACETREE_SHARING_YIELD,
  GRACETREE_SHARING_YIELD_LONG_SLICE
} gracetree_sharing;

/* A field that is left zero takes its default. */
typedef struct gracetree_options {
  uint64_t heap_bytes;
  uint64_t retired_limit;
  unsigned max_processors;
  const char* directory;
  const unsigned* housekeeping_cores;
  size_t housekeeping_core_count;
  void (*on_report)(const gracetree_report* report, void* context); /* takes the place of the log */
  void* context;
  gracetree_sharing sharing;
  uint64_t stall_after_ns;
  uint64_t hold_limit_ns;
  uint64_t core_dump_bytes;
  bool group_access;
  bool allow_pins;
} gracetree_options;

/* Opens the named domain, and creates it if it does not exist. A NULL name makes a domain that is private to
 * this process. `options` may be NULL. */
gracetree_domain* gracetree_open(const char* name, const gracetree_options* options);
/* Opens the named domain, or returns NULL if it does not exist. Use this on a cluster's host, where the agent
 * creates the domain. */
gracetree_domain* gracetree_open_existing(const char* name, const gracetree_options* options);
/* Closes the handle. The domain stays mapped until its processors have been unregistered too. */
void gracetree_close(gracetree_domain* domain);
/* Removes the domain's name, or returns false if there is no such domain. Processes that have the domain open
 * carry on. `directory` may be NULL. */
bool gracetree_remove(const char* name, const char* directory);

/* Writes a checksummed backup of a domain that no process has open. */
bool gracetree_export(const char* name, const char* file, const gracetree_options* options);
/* Creates a new domain from such a backup. */
bool gracetree_import(const char* file, const char* name, const gracetree_options* options);

/* Returns the slot with this name. A new slot is null. */
gracetree_slot* gracetree_root(gracetree_domain* domain, const char* name);
/* Returns the region of memory with this name. A new region is zeroed, and lasts as long as the domain. */
void* gracetree_region(gracetree_domain* domain, const char* name, size_t bytes);
/* Returns an existing region and sets *bytes to its size, or returns NULL if nobody has created it. */
void* gracetree_find_region(gracetree_domain* domain, const char* name, size_t* bytes);
/* Takes memory now for the heap's next blocks, on huge pages where the kernel has them. */
bool gracetree_reserve(gracetree_domain* domain, size_t bytes);

/* Processors */

/* A processor stands for one thread in a domain, and only that thread may register, use and unregister it.
 * Its fields are only for the inlined calls. */
typedef struct gracetree_processor {
  struct gracetree_watch* watch;
  const char* base;
} gracetree_processor;

/* Registers the calling thread. The new processor is idle. */
gracetree_processor* gracetree_register(gracetree_domain* domain, const char* name);
/* Ends the processor's sections and discards its drafts. Its pending frees still run. */
void gracetree_unregister(gracetree_processor* processor);

/* Makes the processor busy. It is then always in a read section, and each gracetree_quiescent() ends one
 * section and begins the next. */
void gracetree_busy(gracetree_processor* processor);
/* Ends a busy processor's last section. No grace period waits for an idle processor, or wakes it. */
void gracetree_idle(gracetree_processor* processor);
/* Makes the processor idle for a long time. It also gives back what it has kept for writing. */
void gracetree_offline(gracetree_processor* processor);

/* Runs `body` as an interrupt. A signal handler that reads must do so inside `body`. */
void gracetree_interrupt(gracetree_processor* processor, void (*body)(void* argument), void* argument);

/* Reading. The library also exports each inlined call as a symbol, so that other languages can bind it. */

#ifndef GRACETREE_INLINE
#define GRACETREE_INLINE static inline
#endif

/* Only the inlined calls use these five. */
void gracetree_pass_safe_point(gracetree_processor* processor);
void gracetree_require_section(const gracetree_processor* processor);
void gracetree_require_own_thread(const gracetree_processor* processor);
void gracetree_finish_lock(gracetree_processor* processor, bool swapped);
void gracetree_finish_unlock(gracetree_processor* processor);

/* NOLINTBEGIN(misc-definitions-in-headers): one file of the library makes symbols of these */

/* Opens a section on a processor in any mode. Sections nest. A signal handler may call it only
 * inside gracetree_interrupt(). */
GRACETREE_INLINE void gracetree_lock(gracetree_processor* processor) {
  bool swapped = false;
  if (!gracetree_watch_enter(processor->watch, &swapped)) gracetree_finish_lock(processor, swapped);
}

/* Ends the innermost section. */
GRACETREE_INLINE void gracetree_unlock(gracetree_processor* processor) {
#ifdef GRACETREE_CHECKED
  gracetree_require_own_thread(processor);
#endif
  if (!gracetree_watch_leave(processor->watch)) gracetree_finish_unlock(processor);
}

/* Marks a safe point, at which a busy processor no longer holds anything that it has read. */
GRACETREE_INLINE void gracetree_quiescent(gracetree_processor* processor) {
#ifdef GRACETREE_CHECKED
  gracetree_require_own_thread(processor);
#endif
  if (gracetree_watch_due(processor->watch)) gracetree_pass_safe_point(processor);
}

/* Returns the reference that the slot holds. The acquire pairs with the swap in gracetree_replace(). */
GRACETREE_INLINE gracetree_ref gracetree_load(const gracetree_slot* slot) {
  const uint64_t bits = __atomic_load_n(&slot->bits, __ATOMIC_ACQUIRE);
  return (bits & 1) != 0 ? bits : 0;
}

/* Returns the block's address in this process, or NULL for the null reference. */
GRACETREE_INLINE const void* gracetree_get(const gracetree_processor* processor, gracetree_ref ref) {
  const uint64_t offset_mask = (UINT64_C(1) << 48) - 2;
  return (ref & 1) != 0 ? processor->base + (ref & offset_mask) : NULL;
}

/* Returns the slot's block, or NULL if the slot is null. The block is valid until the section ends. */
GRACETREE_INLINE const void* gracetree_read(const gracetree_processor* processor,
                                            const gracetree_slot* slot) {
#ifdef GRACETREE_CHECKED
  gracetree_require_section(processor);
#endif
  return gracetree_get(processor, __atomic_load_n(&slot->bits, __ATOMIC_ACQUIRE));
}

/* Returns the reference to a block or draft, or 0 for NULL. You may store it in a block, or in the `bits` of
 * a slot that no reader can reach yet. */
GRACETREE_INLINE gracetree_ref gracetree_ref_of(const gracetree_processor* processor, const void* block,
                                                uint16_t tag) {
  /* NOLINTNEXTLINE(google-readability-casting) */
  return block != NULL ? (uint64_t)tag << 48 | (uint64_t)((const char*)block - processor->base) | 1 : 0;
}

GRACETREE_INLINE uint16_t gracetree_tag(gracetree_ref ref) { return (uint16_t)(ref >> 48); }

/* NOLINTEND(misc-definitions-in-headers) */

#ifdef GRACETREE_CHECKED
static __inline__ gracetree_processor* gracetree_own(gracetree_processor* processor) {
  gracetree_require_own_thread(processor);
  return processor;
}
#define gracetree_idle(processor) gracetree_idle(gracetree_own(processor))
#define gracetree_offline(processor) gracetree_offline(gracetree_own(processor))
#endif

/* These three are for ordinary pointers to a process's own memory. The acquire pairs with the release in
 * either store. */
#define gracetree_dereference(pointer) __atomic_load_n(&(pointer), __ATOMIC_ACQUIRE)
#define gracetree_assign(pointer, value) __atomic_store_n(&(pointer), (value), __ATOMIC_RELEASE)
#define gracetree_exchange(pointer, value) __atomic_exchange_n(&(pointer), (value), __ATOMIC_ACQ_REL)

/* Pins; see <gracetree/pin.hpp> */

/* A pin keeps one block from being freed after its section has ended. A zeroed pin is empty. You may copy a
 * pin to any thread of the process, but release only one of the copies. */
typedef struct gracetree_pin {
  uint64_t opaque[5]; /* NOLINT(modernize-avoid-c-arrays) */
} gracetree_pin;

/* Pins a block that the open section has reached. On failure *pin is empty. */
gracetree_status gracetree_take_pin(gracetree_processor* processor, const void* block, gracetree_pin* pin);
/* Releases the block, and leaves the pin empty. Release every pin before the domain is closed. */
void gracetree_release_pin(gracetree_pin* pin);

/* Writing */

/* Sets *draft to a new draft, which is a block that no reader can reach yet. It has 1 byte to 1 MiB, and is
 * not zeroed. A processor may hold up to 64 drafts. */
gracetree_status gracetree_allocate(gracetree_processor* processor, size_t bytes, void** draft);
/* Returns an unpublished draft to the heap. */
void gracetree_discard(gracetree_processor* processor, void* draft);

/* Publishes the draft and retires the slot's old block, as one crash-safe step. A NULL draft empties the
 * slot. On any status but GRACETREE_OK nothing has changed, and the draft is still the caller's. */
gracetree_status gracetree_replace(gracetree_processor* processor, gracetree_slot* slot, void* draft);
/* Works like gracetree_replace(), but only if the slot holds `expected`. You must have read `expected` in a
 * section that is still open. */
gracetree_status gracetree_replace_if(gracetree_processor* processor, gracetree_slot* slot,
                                      const void* expected, void* draft);

/* A disposal says how a retired block is to be freed; see Disposal in <gracetree/types.hpp>. If it is NULL or
 * zeroed, the block simply returns to the heap. */
typedef struct gracetree_disposal {
  uint8_t kind;
  uint64_t note[2]; /* NOLINT(modernize-avoid-c-arrays) */
  uint64_t gate;    /* if not 0, the free also waits for gracetree_open_gate() */
} gracetree_disposal;

/* A change describes further work for one swap. Either all of it happens with the swap or none of it does,
 * even if the writer is killed. */
typedef struct gracetree_change {
  uint16_t tag;              /* published with the draft */
  void* const* also_publish; /* drafts that the new block points to */
  size_t also_publish_count;
  const gracetree_ref* also_retire; /* up to 15 blocks that the swap makes unreachable */
  size_t also_retire_count;
  bool keep_old; /* do not retire the old block */
  bool moved;    /* the retired blocks were copied, so handlers see them as zeros */
  gracetree_disposal disposal;
} gracetree_change;

/* This is the general form of gracetree_replace_if(). The slot must hold `expected` with the same tag.
 * `change` may be NULL. */
gracetree_status gracetree_swap(gracetree_processor* processor, gracetree_slot* slot, gracetree_ref expected,
                                void* draft, const gracetree_change* change);
/* Puts each draft in its slot, in order, and stops at the first that fails. It sets *done to the number that
 * succeeded. This is the fastest way to write. */
gracetree_status gracetree_replace_batch(gracetree_processor* processor, gracetree_slot* const* slots,
                                         void* const* drafts, size_t count,
                                         const gracetree_disposal* disposal, size_t* done);
/* Frees a block that is already unreachable, after a grace period. */
gracetree_status gracetree_retire(gracetree_processor* processor, gracetree_ref block,
                                  const gracetree_disposal* disposal);
/* Makes a draft a live block without publishing it. It leaks if the caller dies before linking it. */
gracetree_ref gracetree_keep(gracetree_processor* processor, void* draft);
/* Frees a block that no reader can reach, with no grace period. */
gracetree_status gracetree_free_now(gracetree_domain* domain, gracetree_ref block);
/* Returns the block's size, which may be more than was asked for. */
size_t gracetree_block_bytes(gracetree_domain* domain, gracetree_ref block);
/* Lets gated frees up to and including `gate` run. */
void gracetree_open_gate(gracetree_processor* processor, uint64_t gate);
/* Runs those of this processor's frees that are due, and returns how many are still waiting. */
size_t gracetree_collect(gracetree_processor* processor);

/* Runs function(argument) in this process after a grace period. `bytes` counts against the cap on retired
 * bytes, and a call with 0 bytes is never refused for the cap. */
gracetree_status gracetree_call(gracetree_domain* domain, void (*function)(void* argument), void* argument,
                                size_t bytes);

/* A handler runs the frees of one kind, even after the process that asked for them has died. `id` identifies
 * one free for the life of the domain. */
typedef struct gracetree_kind_handler {
  void (*run)(uint64_t id, const void* payload, size_t bytes, void* context);
  bool (*already_ran)(uint64_t id, const void* payload, size_t bytes, void* context);
  void* context;
} gracetree_kind_handler;

/* Registers a kind of free and returns its number, or 0 on failure. If the handler is NULL, other processes
 * run the kind's frees. */
uint8_t gracetree_register_kind(gracetree_domain* domain, const char* name,
                                const gracetree_kind_handler* handler);
/* Runs the kind's handler on a copy of the payload, after a grace period. */
gracetree_status gracetree_defer(gracetree_processor* processor, uint8_t kind, const void* payload,
                                 size_t bytes);

/* Structures and extents; see <gracetree/structure.hpp> */

/* A structure is a set of blocks that are all freed when its root block is. Its value means the same in every
 * process, and 0 stands for no structure. */
typedef uint64_t gracetree_structure;

/* Makes a draft the root of a new, empty structure. */
gracetree_status gracetree_begin_structure(gracetree_processor* processor, void* root,
                                           gracetree_structure* structure);
/* Between the first two of these calls, the processor can add live blocks to the structure with the other
 * two. It needs no section for that. */
void gracetree_begin_building(gracetree_processor* processor, gracetree_structure structure);
void gracetree_end_building(gracetree_processor* processor);
gracetree_status gracetree_build(gracetree_processor* processor, size_t bytes, void** block);
gracetree_status gracetree_build_extent(gracetree_processor* processor, size_t bytes, void** block);
/* Allocates a draft that belongs to the structure. Use this to edit a structure after it has been
 * published. */
gracetree_status gracetree_allocate_in(gracetree_processor* processor, size_t bytes,
                                       gracetree_structure structure, void** draft);
/* Allocates a zeroed draft of any size, rounded up to a multiple of 2 MiB. With `back_later` the draft has no
 * memory yet, so pass each part to gracetree_back() before you touch it. */
gracetree_status gracetree_allocate_extent(gracetree_processor* processor, size_t bytes,
                                           gracetree_structure structure, bool back_later, void** draft);
gracetree_status gracetree_back(gracetree_domain* domain, void* part, size_t bytes);

/* Waiting. On a busy processor each of these is a safe point. */

/* Waits until every section that was open at the call has ended. */
gracetree_status gracetree_synchronize(gracetree_processor* processor);
/* Works like gracetree_synchronize(), but spends CPU time to end sooner. It may return
 * GRACETREE_OVER_LIMIT. */
gracetree_status gracetree_synchronize_expedited(gracetree_processor* processor);
/* Waits until every free that was accepted earlier has run, and so has every earlier gracetree_call() of this
 * process. */
gracetree_status gracetree_barrier(gracetree_processor* processor);

/* These work like the three calls above, but return GRACETREE_TIMED_OUT once the time limit has passed. */
gracetree_status gracetree_synchronize_for(gracetree_processor* processor, uint64_t limit_ns);
gracetree_status gracetree_synchronize_expedited_for(gracetree_processor* processor, uint64_t limit_ns);
gracetree_status gracetree_barrier_for(gracetree_processor* processor, uint64_t limit_ns);
/* gracetree_busy() and gracetree_lock() wait while the host is not a member of its cluster. These two return
 * GRACETREE_TIMED_OUT after the time limit instead. */
gracetree_status gracetree_try_busy(gracetree_processor* processor, uint64_t limit_ns);
gracetree_status gracetree_try_lock(gracetree_processor* processor, uint64_t limit_ns);

/* Starts a grace period without waiting, and returns a ticket for it. Any thread may call this and the next
 * two. */
uint64_t gracetree_start_grace_period(gracetree_domain* domain);
/* Returns whether the ticket's grace period is over. */
bool gracetree_poll(gracetree_domain* domain, uint64_t ticket);
/* Waits until the ticket's grace period is over. The calling thread must not be in a section. */
gracetree_status gracetree_wait(gracetree_domain* domain, uint64_t ticket, uint64_t limit_ns);

#ifdef __cplusplus
}
#endif

#endif
