/* Two busy processors report, and a third goes idle, while two grace periods overlap.
 *
 * WITHOUT_LEAVERS_CLIMB (liveness): a processor goes idle without climbing. */

#define STARTS 2
#define STAYS 0
#include "tree.pml"

init {
  atomic {
    start_active(0);
    start_active(1);
    start_active(2);
    run writer();
    run visitor(0, 1);
    run busy(1);
    run busy(2)
  }
}
