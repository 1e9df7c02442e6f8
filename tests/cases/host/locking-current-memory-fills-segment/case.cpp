// A program opens a domain, and then locks its memory. The segment must stay sparse. The control adds
// MCL_ONFAULT.
#include "case.hpp"

#include <sys/mman.h>

using namespace gracetree;

int main() {
  const Domain domain = Domain::open("locked", {.heap_bytes = 128 << 20, .max_processors = 8});
  if (mlockall(MCL_CURRENT | (control() ? MCL_ONFAULT : 0)) != 0) set_up_failed("mlockall");
  const unsigned long megabytes = Domain::list().at(0).resident_bytes >> 20;
  const bool bug = megabytes > 64;
  std::printf("%s: the empty domain takes %lu MiB\n", bug ? "BUG" : "right", megabytes);
  finish(bug);
}
