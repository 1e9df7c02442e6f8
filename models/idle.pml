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
  :: atomic { left > 0 -> left-- };
     resume_or_enter(p);
     report(p);
     read();
     report(p);
     section[p] = READY
  :: else -> break
  od
}

proctype sampler(byte p) {
  LOCALS;
end:
  do :: sample(p) od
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
