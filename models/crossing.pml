/* An entrant passes a leaver on its way up and stays, while a busy processor of another subtree reports.
 *
 * WITHOUT_SECOND_LOOK (safety): a watermark counts although its number may have started during the look. */

#define STARTS 1
#define STAYS 2
#include "tree.pml"

init {
  atomic {
    start_active(0);
    start_active(2);
    run writer();
    run visitor(0, 1);
    run visitor(1, 1);
    run busy(2)
  }
}
