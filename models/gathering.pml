/* Two processors that take turns report without climbing, and a waiter gathers their words. One of them gives up
 * its core and returns. Its neighbour climbs. Which words say `unclimbed` is advice, so for safety the waiter may
 * stop at any word.
 *
 * WITHOUT_NUMBER_FIRST (safety): the waiter reads the newest number after the words.
 * WITHOUT_GATHERING (liveness): the waiter reads only the top. */

#define STARTS 1
#define STAYS 0
#define OVER (completed == started)
byte completed;
#include "tree.pml"

inline store_report(p) {
  known = COPY(p);
  d_step { word[p] = (known > PASSED(word[p]) -> AT(known) : word[p]); known = 0 }
}

/* One section, from here to the assertion. */
inline read_gathered() { mine = started; d_step { assert(completed <= mine); mine = 0 } }

proctype taking_turns(byte p; bit pauses) {
  LOCALS;
  if
  :: pauses -> store_report(p); leave(p); enter(p); read_gathered()
  :: else
  fi;
end:
  do
  :: atomic { COPY(p) > PASSED(word[p]) -> assert(pauses || completed <= mine) }; store_report(p); mine = started
  od
}

#define BEHIND(w) ((word[w] & ACTIVE) && PASSED(word[w]) < least)
inline count(w) { least = (BEHIND(w) -> PASSED(word[w]) : least) }

inline gather(w, first, second) {
  if
#ifndef WITHOUT_GATHERING
  :: BEHIND(w) -> count(first); count(second)
#endif
#if !defined(LIVENESS) || defined(WITHOUT_GATHERING)
  :: count(w)
#else
  :: else
#endif
  fi
}

proctype waiter() {
  byte least, rounds;
end:
  do
  :: atomic { rounds == 0 || (rounds < 3 && timeout && completed < started) -> rounds++ };
#ifdef WITHOUT_NUMBER_FIRST
     least = NONE;
#else
     least = started;
#endif
     gather(RIGHT, 2, ABSENT);
     gather(LEFT, 0, 1);
     d_step { least = (started < least -> started : least); raise(completed, least); least = 0 }
  od
}

init {
  atomic {
    start_active(0);
    start_active(1);
    start_active(2);
    run writer();
    run taking_turns(0, false);
    run busy(1);
    run taking_turns(2, true);
    run waiter()
  }
}
