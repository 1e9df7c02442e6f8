/* Two writers start grace periods at once, so that one can set the other's copies back under a busy processor and an
 * entrant.
 *
 * WITHOUT_SECOND_PASS (liveness): a starter does not look at the newest number again after its stores. */

#define STARTS 1
#define STAYS 1
#include "tree.pml"

proctype rival() {
  byte ticket;
  ticket = started + 1;
  start(ticket)
}

init {
  atomic {
    start_active(2);
    run writer();
    run rival();
    run visitor(0, 1);
    run busy(2)
  }
}
