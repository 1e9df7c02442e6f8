/* Idle sampling: two idle processors come and go through the same two seats, and are never asked to report.
 *
 * WITHOUT_SEAT_FENCE (safety): fence [C], between taking a seat and reading.
 * WITHOUT_UNLINK_FENCE (safety): fence [A], between the unlink and taking the ticket.
 * WITHOUT_ROOT_NUMBER (safety): the ticket comes from a leaf's copy of the number.
 * WITHOUT_VACANCY_TEST (liveness): the scanner waits for a seat that nobody is in. */

#define THREADS 4
#include "tree.pml"

init {
  atomic {
    start_enlisted(2);
    run writer(1);
    run other_start();
    run scanner(2);
#ifdef LIVENESS
    run guard(3, 1, 0, 1);
#else
    run guard(3, 1, 0, 2);
#endif
    run guard(4, 2, 0, 1)
  }
}
