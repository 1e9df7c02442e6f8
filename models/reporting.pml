/* A busy processor reports at its safe points, while two grace periods overlap. One housekeeper scans the leaf
 * as a delegated subtree, and another combines at the root.
 *
 * WITHOUT_UNLINK_FENCE (safety): fence [A], between the unlink and taking the ticket.
 * WITHOUT_REPORT_LAST (safety): the report comes before the section's end.
 * WITHOUT_PASSING_DOWN (liveness): nobody tells the leaf of a new grace period. */

#define THREADS 4
#include "tree.pml"

proctype busy(byte me) {
  byte word, number;
  bit holds, taken;
  try_seat(0, 1, taken);
  settle(0);
  do
  :: read_pointer();
#ifndef WITHOUT_REPORT_LAST
     drop_reference();
#endif
     atomic { look(LEAF_STARTED); taken = SEEN(LEAF_STARTED) != newest[PASSED(0)] };
     if
     :: taken -> report(0)
     :: else
     fi;
     drop_reference();
     time_passes()
  od
}

proctype subtree_scanner(byte me) {
  byte number, passed, members, word;
end:
  do
  :: PENDING -> take_number(LEAF_STARTED); sample_leaf(); publish(LEAF_PASSED)
  od
}

proctype delegating_scanner(byte me) {
  byte number, passed, members;
end:
  do
  :: PENDING ->
     take_number(STARTED);
#ifndef WITHOUT_PASSING_DOWN
     raise(LEAF_STARTED, number);
#endif
     atomic { look(LEAF_PASSED); passed = MIN(number, SEEN(LEAF_PASSED)) };
     publish(COMPLETED)
  od
}

init {
  atomic {
    start_enlisted(1);
    run writer(1);
    run other_start();
    run busy(2);
    run subtree_scanner(3);
    run delegating_scanner(4)
  }
}
