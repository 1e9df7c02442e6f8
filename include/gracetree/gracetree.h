/* The C interface, for C99 or later with GCC or Clang. Each call follows the rules of its namesake in
 * <gracetree/domain.hpp> or <gracetree/processor.hpp>. The read side is inlined.
 *
 *   gracetree_domain* domain = gracetree_open("routes", NULL);
 *   gracetree_slot* slot = gracetree_root(domain, "default");
 *   gracetree_processor* self = gracetree_register(domain, "reader");
 *   gracetree_lock(self);
 *   const struct route* route = gracetree_read(self, slot);
 *   gracetree_unlock(self);
 *
 * Set-up calls return NULL, false or 0 on failure; see gracetree_last_error(). The others return a status. */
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

/* A few words for a message. The text lasts for ever. */
const char* gracetree_status_text(gracetree_status status);
/* Why this thread's last call that returned NULL, false or no kind failed. */
const char* gracetree_last_error(void);

/* Domains */

typedef struct gracetree_domain gracetree_domain;

/* A pointer into the shared heap. Zeroed memory is a null slot; only the calls below change one. */
typedef struct gracetree_slot {
  uint64_t bits;
} gracetree_slot;

/* A pointer to a block that means the same in every process, with a tag of 16 bits for your own use. 0 is
 * null. */
typedef uint64_t gracetree_ref;

/* The strings last until the callback returns. */
typedef struct gracetree_report {
  const char* kind; /* as in `gracetree watch --json` */
  const char* name;
  const char* text; /* the whole report, on one line */
  int process;
  int thread;
  uint64_t age_ns;
} gracetree_report;

/* What safe points may do on a core that other threads need too; see Sharing in <gracetree/domain.hpp>. */
typedef enum gracetree_sharing {
  GRACETREE_SHARING_DEFAULT,
  GRACETREE_SHARING_NEVER_YIELD,
  GRACETREE_SHARING_YIELD,
  GRACETREE_SHARING_YIELD_LONG_SLICE
} gracetree_sharing;

/* A field left zero takes its default. */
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

/* Opens the named domain, creating it if need be; a NULL name makes a private one. `options` may be NULL. */
gracetree_domain* gracetree_open(const char* name, const gracetree_options* options);
/* The same, but NULL if there is no such domain. For a cluster's host, whose agent makes the domain. */
gracetree_domain* gracetree_open_existing(const char* name, const gracetree_options* options);
/* The domain stays mapped until its processors are unregistered too. */
void gracetree_close(gracetree_domain* domain);
/* False if there was no such domain. `directory` may be NULL. */
bool gracetree_remove(const char* name, const char* directory);

/* Writes a checksummed backup of a domain that no process has open, and makes a new domain of one. */
bool gracetree_export(const char* name, const char* file, const gracetree_options* options);
bool gracetree_import(const char* file, const char* name, const gracetree_options* options);

/* A named slot, null at first. */
gracetree_slot* gracetree_root(gracetree_domain* domain, const char* name);
/* Named, zeroed memory that lasts as long as the domain. */
void* gracetree_region(gracetree_domain* domain, const char* name, size_t bytes);
/* The region and its size, or NULL if nobody has made it. */
void* gracetree_find_region(gracetree_domain* domain, const char* name, size_t* bytes);
/* Takes memory now for the heap's next blocks, on huge pages where the kernel has them. */
bool gracetree_reserve(gracetree_domain* domain, size_t bytes);

/* Processors */

/* Made, used and destroyed by one thread. The fields are for the inlined calls alone. */
typedef struct gracetree_processor {
  struct gracetree_watch* watch;
  const char* base;
} gracetree_processor;

/* The new processor is idle. */
gracetree_processor* gracetree_register(gracetree_domain* domain, const char* name);
/* Ends the processor's sections and discards its drafts. Its pending frees still run. */
void gracetree_unregister(gracetree_processor* processor);

/* Begins a run of sections, each ended by gracetree_quiescent(). */
void gracetree_busy(gracetree_processor* processor);
/* Ends the last of them. No grace period waits for an idle processor, or wakes it. */
void gracetree_idle(gracetree_processor* processor);
/* Idle for a long time: also hands back what the processor keeps for writing. */
void gracetree_offline(gracetree_processor* processor);

/* For signal handlers: runs `body` as an interrupt, in which it may read. */
void gracetree_interrupt(gracetree_processor* processor, void (*body)(void* argument), void* argument);

/* Reading. The library also has each inlined call as a symbol, for other languages to bind. */

#ifndef GRACETREE_INLINE
#define GRACETREE_INLINE static inline
#endif

/* For the inlined calls alone. */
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

/* A safe point. */
GRACETREE_INLINE void gracetree_quiescent(gracetree_processor* processor) {
#ifdef GRACETREE_CHECKED
  gracetree_require_own_thread(processor);
#endif
  if (gracetree_watch_due(processor->watch)) gracetree_pass_safe_point(processor);
}

/* What the slot holds. Acquire: pairs with the swap in gracetree_replace. */
GRACETREE_INLINE gracetree_ref gracetree_load(const gracetree_slot* slot) {
  const uint64_t bits = __atomic_load_n(&slot->bits, __ATOMIC_ACQUIRE);
  return (bits & 1) != 0 ? bits : 0;
}

/* The block's address in this process, or NULL. */
GRACETREE_INLINE const void* gracetree_get(const gracetree_processor* processor, gracetree_ref ref) {
  const uint64_t offset_mask = (UINT64_C(1) << 48) - 2;
  return (ref & 1) != 0 ? processor->base + (ref & offset_mask) : NULL;
}

/* The slot's block, or NULL. */
GRACETREE_INLINE const void* gracetree_read(const gracetree_processor* processor,
                                            const gracetree_slot* slot) {
#ifdef GRACETREE_CHECKED
  gracetree_require_section(processor);
#endif
  return gracetree_get(processor, __atomic_load_n(&slot->bits, __ATOMIC_ACQUIRE));
}

/* The reference to a block or draft, or 0 for NULL. Store it in a block, or in the `bits` of a slot that no
 * reader can reach yet. */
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

/* For ordinary pointers to a process's own memory. The acquire pairs with the release in either store. */
#define gracetree_dereference(pointer) __atomic_load_n(&(pointer), __ATOMIC_ACQUIRE)
#define gracetree_assign(pointer, value) __atomic_store_n(&(pointer), (value), __ATOMIC_RELEASE)
#define gracetree_exchange(pointer, value) __atomic_exchange_n(&(pointer), (value), __ATOMIC_ACQ_REL)

/* Pins; see <gracetree/pin.hpp> */

/* Keeps one block after its section has ended. A zeroed one is empty. It may be copied to any thread of the
 * process, but only one copy may be released. */
typedef struct gracetree_pin {
  uint64_t opaque[5]; /* NOLINT(modernize-avoid-c-arrays) */
} gracetree_pin;

/* Pins a block that the open section has reached. On failure *pin is empty. */
gracetree_status gracetree_take_pin(gracetree_processor* processor, const void* block, gracetree_pin* pin);
/* Leaves the pin empty. Release every pin before the domain is closed. */
void gracetree_release_pin(gracetree_pin* pin);

/* Writing */

/* Sets *draft to an unpublished block of 1 byte to 1 MiB, not zeroed. A processor may hold 64. */
gracetree_status gracetree_allocate(gracetree_processor* processor, size_t bytes, void** draft);
/* Returns an unpublished draft to the heap. */
void gracetree_discard(gracetree_processor* processor, void* draft);

/* Publishes the draft and retires the slot's old block, as one crash-safe step. A NULL draft empties the
 * slot. On any status but GRACETREE_OK nothing has changed, and the draft is still the caller's. */
gracetree_status gracetree_replace(gracetree_processor* processor, gracetree_slot* slot, void* draft);
/* The same, if the slot holds `expected`, which was read in a section that is still open. */
gracetree_status gracetree_replace_if(gracetree_processor* processor, gracetree_slot* slot,
                                      const void* expected, void* draft);

/* How a retired block is to be freed; see Disposal in <gracetree/types.hpp>. A NULL or zeroed one frees it to
 * the heap. */
typedef struct gracetree_disposal {
  uint8_t kind;
  uint64_t note[2]; /* NOLINT(modernize-avoid-c-arrays) */
  uint64_t gate;    /* if not 0, the free also waits for gracetree_open_gate() */
} gracetree_disposal;

/* The rest of one swap. All of it happens or none, wherever the writer is killed. */
typedef struct gracetree_change {
  uint16_t tag;              /* published with the draft */
  void* const* also_publish; /* drafts that the new block points to */
  size_t also_publish_count;
  const gracetree_ref* also_retire; /* up to 15 blocks that the swap makes unreachable */
  size_t also_retire_count;
  bool keep_old; /* do not retire the old block */
  bool moved;    /* what is retired lives on in copies, so handlers find it zeroed */
  gracetree_disposal disposal;
} gracetree_change;

/* The general form of gracetree_replace_if. Tags count in the comparison. `change` may be NULL. */
gracetree_status gracetree_swap(gracetree_processor* processor, gracetree_slot* slot, gracetree_ref expected,
                                void* draft, const gracetree_change* change);
/* Puts each draft in its slot, in order, and stops at the first that fails. It is the fastest way to write.
 */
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
/* The bytes that a block really has. */
size_t gracetree_block_bytes(gracetree_domain* domain, gracetree_ref block);
/* Lets gated frees up to and including `gate` run. */
void gracetree_open_gate(gracetree_processor* processor, uint64_t gate);
/* Runs this processor's due frees, and returns how many still wait. */
size_t gracetree_collect(gracetree_processor* processor);

/* Runs function(argument) in this process after a grace period. `bytes` counts against the cap; 0 is never
 * refused. */
gracetree_status gracetree_call(gracetree_domain* domain, void (*function)(void* argument), void* argument,
                                size_t bytes);

/* A kind of free that survives its owner's death. `id` names one free for the life of the domain. */
typedef struct gracetree_kind_handler {
  void (*run)(uint64_t id, const void* payload, size_t bytes, void* context);
  bool (*already_ran)(uint64_t id, const void* payload, size_t bytes, void* context);
  void* context;
} gracetree_kind_handler;

/* Returns the kind, or 0 on failure. With a NULL handler, running its frees is left to other processes. */
uint8_t gracetree_register_kind(gracetree_domain* domain, const char* name,
                                const gracetree_kind_handler* handler);
/* Runs the kind's handler on a copy of the payload, after a grace period. */
gracetree_status gracetree_defer(gracetree_processor* processor, uint8_t kind, const void* payload,
                                 size_t bytes);

/* Structures and extents; see <gracetree/structure.hpp> */

/* A set of blocks that are freed when its root is. It means the same in every process. 0 is none. */
typedef uint64_t gracetree_structure;

/* Makes a draft the root of a new, empty structure. */
gracetree_status gracetree_begin_structure(gracetree_processor* processor, void* root,
                                           gracetree_structure* structure);
/* Between these two, the processor can add live blocks to the structure, with no section. */
void gracetree_begin_building(gracetree_processor* processor, gracetree_structure structure);
void gracetree_end_building(gracetree_processor* processor);
gracetree_status gracetree_build(gracetree_processor* processor, size_t bytes, void** block);
gracetree_status gracetree_build_extent(gracetree_processor* processor, size_t bytes, void** block);
/* A draft in the structure, for editing it after it is published. */
gracetree_status gracetree_allocate_in(gracetree_processor* processor, size_t bytes,
                                       gracetree_structure structure, void** draft);
/* A zeroed draft of any size, in units of 2 MiB. With `back_later`, give each part to gracetree_back() before
 * touching it. */
gracetree_status gracetree_allocate_extent(gracetree_processor* processor, size_t bytes,
                                           gracetree_structure structure, bool back_later, void** draft);
gracetree_status gracetree_back(gracetree_domain* domain, void* part, size_t bytes);

/* Waiting. On a busy processor each of these is a safe point. */

/* Waits until every section that was open at the call has ended. */
gracetree_status gracetree_synchronize(gracetree_processor* processor);
/* The same, but spends CPU to end sooner. May return GRACETREE_OVER_LIMIT. */
gracetree_status gracetree_synchronize_expedited(gracetree_processor* processor);
/* Waits until every free, and every call of this process's, that was accepted earlier has run. */
gracetree_status gracetree_barrier(gracetree_processor* processor);

/* The same three, with a time limit. Past it they return GRACETREE_TIMED_OUT. */
gracetree_status gracetree_synchronize_for(gracetree_processor* processor, uint64_t limit_ns);
gracetree_status gracetree_synchronize_expedited_for(gracetree_processor* processor, uint64_t limit_ns);
gracetree_status gracetree_barrier_for(gracetree_processor* processor, uint64_t limit_ns);
/* As gracetree_busy() and gracetree_lock(), which wait while a host is not a member of its cluster. */
gracetree_status gracetree_try_busy(gracetree_processor* processor, uint64_t limit_ns);
gracetree_status gracetree_try_lock(gracetree_processor* processor, uint64_t limit_ns);

/* For any thread: a ticket, and whether its grace period is over. */
uint64_t gracetree_start_grace_period(gracetree_domain* domain);
bool gracetree_poll(gracetree_domain* domain, uint64_t ticket);
/* Waits for that, on a thread that is in no section. */
gracetree_status gracetree_wait(gracetree_domain* domain, uint64_t ticket, uint64_t limit_ns);

#ifdef __cplusplus
}
#endif

#endif
