// defer_rcu(). A thread writes its calls into a run, and a helper takes the run as one callback.
//
// A run is queued with its first call, and the thread appends to it until it is full or the helper closes it.
// The helper closes it before the grace period begins, so that covers every call in it.
#pragma once

#include "api/urcu/callbacks.hpp"

namespace gracetree::urcu {

struct DeferredCall {
  void (*function)(void*);
  void* argument;
};

// False if the calling thread has no run with room.
bool append_to_run(Flavour flavour, DeferredCall call) noexcept;
// Gives the thread a new run, which the caller must queue. Its `func` is set.
rcu_head* begin_run(Flavour flavour, DeferredCall call) noexcept;
// False once every call that the thread has deferred has returned.
bool may_have_calls_queued(Flavour flavour) noexcept;
// In the child of a fork(), where the thread's runs may no longer be queued.
void forget_own_runs() noexcept;

// For the helper.
void close_run(rcu_head* run) noexcept;
unsigned capacity_of_run(const rcu_head* run) noexcept;

}  // namespace gracetree::urcu
