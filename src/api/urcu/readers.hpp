// liburcu's read side, on the calling thread's processor of the default domain. A locked flavour's section is
// a region, and a qsbr thread that is online is a busy processor.
#pragma once

#include "api/urcu/callbacks.hpp"
#include "gracetree/urcu/urcu/gracetree-reads.h"

namespace gracetree::urcu {

// Gives the thread its processor. After that, a signal handler may call is_locked() and the inlined locks.
void join() noexcept;
bool is_locked() noexcept;

// Also counts the regions of <gracetree/rcu.hpp>, and being online.
bool in_any_section() noexcept;

// A thread keeps its processor until it ends. A qsbr thread that goes online counts as registered.
void set_registered(Flavour flavour, bool registered) noexcept;
void set_online(bool online) noexcept;
bool is_online() noexcept;
// Takes the thread offline. While it runs deferred functions, rcu_read_lock brings it back whenever it is.
void set_runs_deferred(bool runs) noexcept;

void synchronize(Flavour flavour) noexcept;

// Ends the program if a wait of this flavour would be for the caller's own section.
void require_no_section(Flavour flavour) noexcept;

// Runs a call that waits for a grace period, with a qsbr thread offline meanwhile.
template <class Wait>
void wait_outside_sections(Flavour flavour, Wait wait) {
  require_no_section(flavour);
  const bool was_online = is_online();
  set_online(false);
  wait();
  set_online(was_online);
}

}  // namespace gracetree::urcu
