/* Parking: a parker that can be paused anywhere drops seats and their leaf, while two processors return to them.
 *
 * WITHOUT_ENLIST_FENCE (safety): fence [C], between enlisting and reading.
 * WITHOUT_GENERATION (safety): enlisting leaves the generation alone, so a late removal succeeds.
 * WITHOUT_REMOVAL_BY_SWAP (safety): removal clears bits whatever has happened since the parker looked.
 * WITHOUT_CLIMB (safety): enlisting stops at the leaf.
 * WITHOUT_CLIMB_BEFORE_MARK (safety): the leaf is marked enlisted before it is in its parent.
 * WITHOUT_NUMBER_FIRST (safety): the scanner reads a membership word before the grace period's number.
 * WITHOUT_VACANCY_TEST (liveness): the scanner waits for a seat that nobody is in. */

#define THREADS 5
#include "tree.pml"

proctype parker(byte me) {
  byte passed, members, word;
  park();
  fence()
}

init {
  atomic {
    start_enlisted(1);
    run writer(1);
    run scanner(2);
    run parker(3);
#ifndef LIVENESS
    run guard(5, 2, 1, 1);
#endif
    run guard(4, 1, 0, 1)
  }
}
