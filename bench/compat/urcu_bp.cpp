#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for its inlined read side
#include <urcu/urcu-bp.h>

#include "urcu.hpp"

void gracetree::bench::add_urcu_bp_cases() {
  add_cases<Urcu<urcu_bp_flavor, urcu_bp_read_lock, urcu_bp_read_unlock>>("urcu-bp");
}
