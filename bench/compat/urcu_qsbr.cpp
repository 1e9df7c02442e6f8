#define _LGPL_SOURCE  // NOLINT(bugprone-reserved-identifier): liburcu's switch for its inlined read side
#include <urcu/urcu-qsbr.h>

#include "urcu.hpp"

void gracetree::bench::add_urcu_qsbr_cases() {
  add_cases<Urcu<urcu_qsbr_flavor, urcu_qsbr_read_lock, urcu_qsbr_quiescent_state>>("urcu-qsbr");
}
