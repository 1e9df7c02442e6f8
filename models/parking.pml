/* Entrants and leavers: whole subtrees go idle and come back, under climbers that are paused anywhere.
 *
 * WITHOUT_LINKED (safety): an entrant stops at the first active ancestor.
 * WITHOUT_UNLINKING (safety): a word goes idle without first losing `linked`.
 * WITHOUT_PARENT_FIRST (safety): the children are not read again after the parent's word.
 * WITHOUT_COUNT (safety): an entrant leaves an active word as it was.
 * WITHOUT_SATURATION (safety): the count comes round. */

#define STARTS 0
#define STAYS 0
#ifdef LIVENESS
#define VISITS 1
#else
#define VISITS 2
#endif
#include "tree.pml"

init {
  atomic {
    start_active(0);
    run visitor(0, 2);
    run visitor(1, VISITS)
  }
}
