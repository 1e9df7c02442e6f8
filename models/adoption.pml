/* Adoption: src/host/{write/writer,free/adopter,free/freer}.cpp. A writer replaces block OLD with its draft and may be killed at any
 * step. A rival replaces whatever it finds, so the slot alone cannot show what happened. Two adopters race, one of
 * which may be killed, and so may the thread that runs OLD's free. A killed thread's buffer drains before its death
 * is seen, as the kernel's mark comes after its last store.
 *
 * Safety: OLD is freed at most once, the draft goes back to the heap unretired only if it was never published, and
 * the writer's plain store of `live` never lands on a block that has been freed.
 * Liveness: OLD is freed if anyone unlinked it, and the draft ends up live or free.
 *
 * WITHOUT_WITNESS (safety): the rival unlinks the draft without first making it live.
 * WITHOUT_SECTION (safety): the rival frees the draft that it unlinked without waiting for the writer's section.
 * WITHOUT_SLOT_FIRST (liveness): the adopter reads the draft's state before the slot.
 * WITHOUT_VERDICT_BY_SWAP (safety): a late adopter overwrites the first one's verdict.
 * WITHOUT_VERSION (safety): a free does not compare the block's state, so a twice-queued one runs twice.
 * WITHOUT_INTENT_FIRST (safety): the writer swaps before it records its intent.
 * WITHOUT_NOTE_FIRST (liveness): the freer claims the block before it notes the entry.
 * WITHOUT_VACATING_LAST (liveness): the adopter gives up the dead writer's place before it queues the free. */

#define THREADS 6
#define SLOT 1
#define INTENT 2
#define DRAFT_STATE 3
#define OLD_STATE 4
#define NOTED 5
#define WORDS 5
#include "memory.pml"

#define OLD 0
#define DRAFT 1
#define RIVALS 2

#define NONE 0
#define PREPARED 1
#define COMMITTED 2
#define ABORTED 3

#define UNPUBLISHED 1
#define LIVE 2
#define FREEING 3  /* in the first freer's name */
#define FREE 4

#define PRESENT 0
#define DEAD 1
#define VACANT 2

byte writer_life, freer_life;
byte queued_live;  /* entries for OLD, by the state that they name; publishing one ends with a fence */
bool queued_freeing;
byte frees;
bool draft_published;
bool section_over;  /* the writer's; ending it releases its earlier stores */

#ifdef LIVENESS
ltl settles {
  <> [] ((newest[SLOT] == OLD || frees == 1) && newest[DRAFT_STATE] != UNPUBLISHED)
}
#endif

inline advance(block, from, to) { update_if(block, newest[block] == from, to) }
inline enqueue() { d_step { fence(); queued_live++ } }
inline may_die(life) {
  if
  :: d_step { fence(); life = DEAD }; goto gone
  :: skip
  fi
}

proctype writer(byte me) {
  bool swapped;
  may_die(writer_life);
#ifndef WITHOUT_INTENT_FIRST
  store(INTENT, PREPARED);
  may_die(writer_life);
#endif
  d_step { swap_if(SLOT, newest[SLOT] == OLD, DRAFT, swapped); draft_published = swapped };
  may_die(writer_life);
#ifdef WITHOUT_INTENT_FIRST
  store(INTENT, PREPARED);
#endif
  if
  :: swapped ->
     d_step { assert(newest[DRAFT_STATE] != FREE); store(DRAFT_STATE, LIVE) };
     may_die(writer_life);
     enqueue();
     may_die(writer_life);
     store(INTENT, NONE)
  :: else ->
     store(INTENT, NONE);
     may_die(writer_life);
     advance(DRAFT_STATE, UNPUBLISHED, FREE)
  fi;
  may_die(writer_life);
  d_step { fence(); section_over = true };
gone:
  skip
}

proctype rival(byte me) {
  byte found;
  bool swapped;
  load(SLOT, found);
#ifndef WITHOUT_WITNESS
  if
  :: found == DRAFT -> advance(DRAFT_STATE, UNPUBLISHED, LIVE)
  :: else
  fi;
#endif
  swap_if(SLOT, newest[SLOT] == found, RIVALS, swapped);
  if
  :: swapped && found == OLD -> enqueue()
  :: swapped && found == DRAFT ->
     fence();
#ifndef WITHOUT_SECTION
end: section_over;
#endif
     d_step { advance(DRAFT_STATE, LIVE, FREE); fence() }
  :: else -> fence()
  fi
}

inline adopter_may_die() {
  if
  :: d_step { me == 3 -> fence() }; goto gone
  :: skip
  fi
}

inline read_slot() { atomic { look(SLOT); swapped = swapped || SEEN(SLOT) == DRAFT } }
inline read_witness() { atomic { look(DRAFT_STATE); swapped = swapped || SEEN(DRAFT_STATE) != UNPUBLISHED } }

proctype adopter(byte me) {
  byte intent;
  bool swapped;
end:
  writer_life == DEAD;
  load(INTENT, intent);
  if
  :: intent == PREPARED ->
#ifdef WITHOUT_SLOT_FIRST
     read_witness(); read_slot();
#else
     read_slot(); read_witness();
#endif
#ifdef WITHOUT_VERDICT_BY_SWAP
     store(INTENT, (swapped -> COMMITTED : ABORTED))
#else
     advance(INTENT, PREPARED, (swapped -> COMMITTED : ABORTED))
#endif
  :: else
  fi;
  adopter_may_die();
  load(INTENT, intent);
  if
  :: intent == COMMITTED && writer_life == DEAD ->
     assert(draft_published);
     advance(DRAFT_STATE, UNPUBLISHED, LIVE);
#ifdef WITHOUT_VACATING_LAST
     writer_life = VACANT;
#endif
     adopter_may_die();
     enqueue()
  :: else
  fi;
  adopter_may_die();
  load(DRAFT_STATE, intent);
  if
  :: intent == UNPUBLISHED && writer_life == DEAD ->
     d_step { assert(!draft_published || newest[DRAFT_STATE] != UNPUBLISHED); advance(DRAFT_STATE, UNPUBLISHED, FREE) }
  :: else
  fi;
  d_step { fence(); writer_life = VACANT };
gone:
  skip
}

/* Runs code before the block goes back, so it claims the block first. */
proctype mortal_freer(byte me) {
  bool claimed;
end:
  queued_live > 0;
#ifndef WITHOUT_NOTE_FIRST
  store(NOTED, true);
  may_die(freer_life);
#endif
  swap_if(OLD_STATE, newest[OLD_STATE] == LIVE, FREEING, claimed);
  may_die(freer_life);
#ifdef WITHOUT_NOTE_FIRST
  store(NOTED, true);
#endif
  if
  :: claimed -> d_step { store(OLD_STATE, FREE); frees++; assert(frees == 1) }; may_die(freer_life)
  :: else
  fi;
  d_step { store(NOTED, false); fence() };
gone:
  skip
}

inline free_from(state) {
  own(OLD_STATE);
  if
#ifdef WITHOUT_VERSION
  :: true ->
#else
  :: newest[OLD_STATE] == state ->
#endif
     push(OLD_STATE, FREE); fence(); frees++; assert(frees == 1)
  :: else
  fi
}

/* Adopts the mortal freer, and runs every queued entry. */
proctype housekeeper(byte me) {
end:
  do
  :: d_step { queued_live > 0 -> queued_live--; free_from(LIVE) }
  :: d_step { queued_freeing -> queued_freeing = false; free_from(FREEING) }
  :: d_step {
       freer_life == DEAD ->
       queued_freeing = visible[NOTED] && visible[OLD_STATE] == FREEING;
       freer_life = VACANT
     }
  od
}

init {
  atomic {
    initially(DRAFT_STATE, UNPUBLISHED);
    initially(OLD_STATE, LIVE);
    run writer(1);
    run rival(2);
    run adopter(3);
    run adopter(4);
    run mortal_freer(5);
    run housekeeper(6)
  }
}
