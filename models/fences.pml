/* The fences, under store buffers: a processor enters and reads, while a writer unlinks and frees and another
 * thread starts a grace period of its own. One word stands for the processor's whole way up.
 *
 * Safety: the processor does not hold the old object when it is freed, or find it afterwards.
 * Liveness: it is freed.
 *
 * WITHOUT_ENTRY_FENCE (safety): fence [C], between entering and reading.
 * WITHOUT_UNLINK_FENCE (safety): fence [A], between the unlink and taking the ticket.
 * WITHOUT_OWN_NUMBER (safety): the ticket comes from a copy of the number. */

#define THREADS 3
#define POINTER 1
#define STARTED 2
#define COPY 3
#define LAGGING_COPY 4
#define OWN 5  /* 0 if idle, or else 1 more than the number passed */
#define WORDS 5
#include "memory.pml"

bool holds, freed;

#ifdef LIVENESS
ltl is_freed { <> freed }
#endif

inline start(ticket) {
  raise(STARTED, ticket);
  fence();
  store(COPY, ticket);
  store(LAGGING_COPY, ticket);
  fence();
  raise(COPY, newest[STARTED]);
  fence()
}

proctype writer(byte me) {
  byte ticket;
  store(POINTER, 1);
#ifndef WITHOUT_UNLINK_FENCE
  fence();
#endif
#ifdef WITHOUT_OWN_NUMBER
  load(LAGGING_COPY, ticket);
#else
  load(STARTED, ticket);
#endif
  ticket++;
  start(ticket);
  atomic { visible[OWN] == 0 || visible[OWN] > ticket -> assert(!holds); freed = true }
}

proctype other(byte me) { start(1) }

proctype reader(byte me) {
  byte number, sections;
  do
  :: sections < 2 ->
     load(COPY, number);
     store(OWN, number + 1);
#ifndef WITHOUT_ENTRY_FENCE
     fence();
#endif
     atomic { look(POINTER); holds = SEEN(POINTER) == 0; assert(!(holds && freed)) };
     holds = false;
     sections++
  :: else -> break
  od;
  store(OWN, 0);
  fence()
}

init { atomic { run writer(1); run other(2); run reader(3) } }
