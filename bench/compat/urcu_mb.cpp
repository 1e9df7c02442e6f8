#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for its inlined read side
#include <urcu/urcu-mb.h>

#include "urcu.hpp"

void gracetree::bench::add_urcu_mb_cases() {
  add_cases<Urcu<urcu_mb_flavor, urcu_mb_read_lock, urcu_mb_read_unlock>>("urcu-mb");
}
