#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for its inlined read side
#include <urcu/urcu-memb.h>

#include "urcu.hpp"

void gracetree::bench::add_urcu_memb_cases() {
  add_cases<Urcu<urcu_memb_flavor, urcu_memb_read_lock, urcu_memb_read_unlock>>("urcu-memb");
}
