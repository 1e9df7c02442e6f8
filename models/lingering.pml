/* A processor ends each busy spell by lingering or by leaving. Its busy neighbour samples it from inside a section of
 * its own, and no waiter does.
 *
 * WITHOUT_STATE_SWAP (safety): a sampler only reads the state of the processor that it evicts.
 * WITHOUT_NEIGHBOURS (liveness): the neighbour does not sample. */

#define STARTS 2
#define STAYS 0
#include "tree.pml"

proctype idler(byte p) {
  LOCALS;
  byte left = 2;
  do
  :: atomic { left > 0 -> left-- };
     resume_or_enter(p);
     report(p);
     read();
     if
     :: report(p); section[p] = READY
     :: section[p] = CHANGING; leave(p); section[p] = OUT
     fi
  :: else -> break
  od
}

proctype neighbour(byte p; byte other) {
  LOCALS;
  byte began;
end:
  do
  :: atomic { COPY(p) > PASSED(word[p]) -> assert((word[TOP] & ACTIVE) && PASSED(word[TOP]) <= began) };
     report(p);
     began = started
#ifndef WITHOUT_NEIGHBOURS
  :: sample(other)
#endif
  od
}

init {
  atomic {
    start_active(1);
    run writer();
    run idler(0);
    run neighbour(1, 0)
  }
}
