/* A processor stays in the tree between its guards, and a sampler evicts it.
 *
 * WITHOUT_OWN_COUNT (safety): a guard that returns leaves its active word as it was.
 * WITHOUT_WORD_FIRST (safety): the sampler reads the word after the section's state.
 * WITHOUT_SAMPLING (liveness): nobody samples. */

#define STARTS 1
#define STAYS 0
#include "tree.pml"

proctype guards(byte p) {
  LOCALS;
  byte left = 3;
  do
  :: atomic {
       left > 0 -> left--;
       changed = section[p] == READY;
       section[p] = (changed -> IN : CHANGING)
     };
     if :: !changed -> enter(p); section[p] = IN :: else -> changed = false fi;
     report(p);
     read();
     report(p);
     section[p] = READY
  :: else -> break
  od
}

#define BEHIND(p) ((word[p] & ACTIVE) && PASSED(word[p]) < started)
proctype sampler(byte p) {
  LOCALS;
end:
  do
  :: atomic { BEHIND(p) && section[p] <= READY -> seen = word[p] };
     d_step { changed = section[p] <= READY; section[p] = (changed -> OUT : section[p]) };
#ifdef WITHOUT_WORD_FIRST
     seen = word[p];
#endif
     atomic {
       if
       :: changed && word[p] == seen -> word[p] = seen & ~ACTIVE; was = PASSED(seen); known = was
       :: else -> changed = false
       fi;
       seen = 0
     };
     if :: changed -> climb(p) :: else fi
  od
}

init {
  atomic {
    run writer();
    run guards(0);
#ifndef WITHOUT_SAMPLING
    run sampler(0)
#endif
  }
}
