/* The writer is killed before it has raised the copies, and processors between any two steps of a climb. A dead
 * processor's word is made idle. The backstop runs beside all this, and again whenever nothing else can move.
 *
 * WITHOUT_COPIES (liveness): the backstop does not bring the copies up to date.
 * WITHOUT_DESCENT (liveness): the backstop mends only the top. */

#define STARTS 1
#define STAYS 0
#define KILLS
#include "tree.pml"

#define BEHIND(w) ((word[w] & ACTIVE) && PASSED(word[w]) < started)
inline mend(w) {
  if
  :: atomic { BEHIND(w) -> at = w; was = NONE }; refresh(); d_step { at = 0; was = 0; changed = false }
  :: else
  fi
}

/* An adopter does not climb here, as if it were killed too. */
inline adopt(p) { d_step { word[p] = (died[p] -> word[p] & ~ACTIVE : word[p]) } }

proctype backstop() {
  LOCALS;
  byte rounds;
end:
  do
  :: atomic { rounds == 0 || (rounds < 5 && timeout && BEHIND(TOP)) -> rounds++; known = started };
#ifndef WITHOUT_COPIES
     pass_down(known);
#endif
     adopt(0); adopt(1); adopt(2);
#ifndef WITHOUT_DESCENT
     mend(LEFT);
     mend(RIGHT);
#endif
     mend(TOP);
     known = 0
  od
}

init {
  atomic {
    start_active(0);
    start_active(1);
    start_active(2);
    run writer();
    run visitor(0, 1);
    run busy(1);
    run busy(2);
    run backstop()
  }
}
