// Which helper takes a callback: the calling thread's, or else its core's, or else its flavour's default.
//
// Helpers are in a list that only grows, at its front, and a released one is used again. So no walk of the
// list needs a lock, and a call_rcu() that races with a helper's release still has its callback run.
#pragma once

#include "api/default_domain.hpp"
#include "api/urcu/callbacks.hpp"

namespace gracetree::urcu {

Callbacks& default_helper(Flavour flavour) noexcept;
Callbacks& current_helper(Flavour flavour) noexcept;
Callbacks& create_helper(Flavour flavour, int core) noexcept;
// Does nothing to null, or to a helper that is not the program's.
void free_helper(Callbacks* helper) noexcept;

// For the thread that serves a helper: the callbacks that it queues stay there, as in liburcu.
void begin_serving(Callbacks& helper) noexcept;
Callbacks*& thread_helper(Flavour flavour) noexcept;
Callbacks* core_helper(Flavour flavour, int core) noexcept;
// Gives 0, -EINVAL if there is no such core, or -EEXIST if it has a helper and `helper` is not null.
int set_core_helper(Flavour flavour, int core, Callbacks* helper) noexcept;
void create_core_helpers(Flavour flavour) noexcept;
void free_core_helpers(Flavour flavour) noexcept;

void call(Flavour flavour, rcu_head* head, void (*function)(rcu_head*)) noexcept;
void defer(Flavour flavour, void (*function)(void*), void* argument) noexcept;
void barrier(Flavour flavour) noexcept;
void defer_barrier(Flavour flavour) noexcept;
extern const compat::Helpers kHelpers;

// Around a fork(). Each flavour's hooks may be called for the same one, and only the outermost act.
void before_fork() noexcept;
void after_fork_parent() noexcept;
void after_fork_child() noexcept;
// For liburcu's hash tables, which have one set of hooks between them.
void add_table_hooks(urcu_atfork* hooks) noexcept;
void remove_table_hooks(urcu_atfork* hooks) noexcept;

}  // namespace gracetree::urcu
