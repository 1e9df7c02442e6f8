// The symbols that <urcu/gracetree-calls.h> declares under liburcu's names.
#include "api/urcu/deferred.hpp"
#include "api/urcu/helpers.hpp"
#include "api/urcu/readers.hpp"

namespace gracetree::urcu {
namespace {

void nothing() {}

}  // namespace

// The calls that differ only in their flavour. Programs know a Callbacks as a call_rcu_data.
// NOLINTBEGIN(bugprone-macro-parentheses): the macro holds definitions
#define GRACETREE_DEFINE_FLAVOUR(kind)                                                                    \
  void gracetree_urcu_##kind##_synchronize() noexcept { synchronize(Flavour::kind); }                     \
  void gracetree_urcu_##kind##_barrier() noexcept { barrier(Flavour::kind); }                             \
  void gracetree_urcu_##kind##_call(rcu_head* head, void (*function)(rcu_head*)) noexcept {               \
    call(Flavour::kind, head, function);                                                                  \
  }                                                                                                       \
  void gracetree_urcu_##kind##_defer(void (*function)(void*), void* argument) noexcept {                  \
    defer(Flavour::kind, function, argument);                                                             \
  }                                                                                                       \
  void gracetree_urcu_##kind##_defer_barrier() noexcept { defer_barrier(Flavour::kind); }                 \
  void gracetree_urcu_##kind##_defer_barrier_thread() noexcept {                                          \
    if (may_have_calls_queued(Flavour::kind)) defer_barrier(Flavour::kind);                               \
  }                                                                                                       \
  urcu_gp_poll_state gracetree_urcu_##kind##_start_poll() noexcept {                                      \
    return {default_helper(Flavour::kind).request_round()};                                               \
  }                                                                                                       \
  bool gracetree_urcu_##kind##_poll(urcu_gp_poll_state state) noexcept {                                  \
    return default_helper(Flavour::kind).grace_period_is_over(state.grace_period_id);                     \
  }                                                                                                       \
  Callbacks* gracetree_urcu_##kind##_default_helper() noexcept { return &default_helper(Flavour::kind); } \
  Callbacks* gracetree_urcu_##kind##_current_helper() noexcept { return &current_helper(Flavour::kind); } \
  Callbacks* gracetree_urcu_##kind##_create_helper(unsigned long, int cpu) noexcept {                     \
    return &create_helper(Flavour::kind, cpu);                                                            \
  }                                                                                                       \
  Callbacks* gracetree_urcu_##kind##_thread_helper() noexcept { return thread_helper(Flavour::kind); }    \
  void gracetree_urcu_##kind##_set_thread_helper(Callbacks* helper) noexcept {                            \
    thread_helper(Flavour::kind) = helper;                                                                \
  }                                                                                                       \
  Callbacks* gracetree_urcu_##kind##_cpu_helper(int cpu) noexcept {                                       \
    return core_helper(Flavour::kind, cpu);                                                               \
  }                                                                                                       \
  int gracetree_urcu_##kind##_set_cpu_helper(int cpu, Callbacks* helper) noexcept {                       \
    return set_core_helper(Flavour::kind, cpu, helper);                                                   \
  }                                                                                                       \
  int gracetree_urcu_##kind##_create_cpu_helpers(unsigned long) noexcept {                                \
    create_core_helpers(Flavour::kind);                                                                   \
    return 0;                                                                                             \
  }                                                                                                       \
  void gracetree_urcu_##kind##_free_cpu_helpers() noexcept {                                              \
    free_core_helpers(Flavour::kind);                                                                     \
    synchronize(Flavour::kind);                                                                           \
  }
// NOLINTEND(bugprone-macro-parentheses)

extern "C" {

GRACETREE_DEFINE_FLAVOUR(locked)
GRACETREE_DEFINE_FLAVOUR(qsbr)

void gracetree_urcu_locked_register_thread() noexcept { set_registered(Flavour::locked, true); }
void gracetree_urcu_locked_unregister_thread() noexcept { set_registered(Flavour::locked, false); }
int gracetree_urcu_locked_read_ongoing() noexcept { return is_locked() ? 1 : 0; }

void gracetree_urcu_qsbr_register_thread() noexcept { set_registered(Flavour::qsbr, true); }
void gracetree_urcu_qsbr_unregister_thread() noexcept { set_registered(Flavour::qsbr, false); }
int gracetree_urcu_qsbr_read_ongoing() noexcept { return is_online() ? 1 : 0; }
void gracetree_urcu_thread_online() noexcept { set_online(true); }
void gracetree_urcu_thread_offline() noexcept { set_online(false); }

int gracetree_urcu_defer_register_thread() noexcept { return 0; }

void gracetree_urcu_before_fork() noexcept { before_fork(); }
void gracetree_urcu_after_fork_parent() noexcept { after_fork_parent(); }
void gracetree_urcu_after_fork_child() noexcept { after_fork_child(); }

void gracetree_urcu_free_helper(Callbacks* helper) noexcept { free_helper(helper); }
pthread_t gracetree_urcu_thread_of_helper(Callbacks* helper) noexcept { return helper->thread(); }

extern const rcu_flavor_struct gracetree_urcu_locked_flavor{
    .read_lock = gracetree_urcu_lock,
    .read_unlock = gracetree_urcu_unlock,
    .read_ongoing = gracetree_urcu_locked_read_ongoing,
    .read_quiescent_state = nothing,
    .update_call_rcu = gracetree_urcu_locked_call,
    .update_synchronize_rcu = gracetree_urcu_locked_synchronize,
    .update_defer_rcu = gracetree_urcu_locked_defer,
    .thread_offline = nothing,
    .thread_online = nothing,
    .register_thread = gracetree_urcu_locked_register_thread,
    .unregister_thread = gracetree_urcu_locked_unregister_thread,
    .barrier = gracetree_urcu_locked_barrier,
    .register_rculfhash_atfork = add_table_hooks,
    .unregister_rculfhash_atfork = remove_table_hooks,
    .update_start_poll_synchronize_rcu = gracetree_urcu_locked_start_poll,
    .update_poll_state_synchronize_rcu = gracetree_urcu_locked_poll};

extern const rcu_flavor_struct gracetree_urcu_qsbr_flavor{
    .read_lock = gracetree_urcu_qsbr_lock,
    .read_unlock = nothing,
    .read_ongoing = gracetree_urcu_qsbr_read_ongoing,
    .read_quiescent_state = gracetree_urcu_quiescent,
    .update_call_rcu = gracetree_urcu_qsbr_call,
    .update_synchronize_rcu = gracetree_urcu_qsbr_synchronize,
    .update_defer_rcu = gracetree_urcu_qsbr_defer,
    .thread_offline = gracetree_urcu_thread_offline,
    .thread_online = gracetree_urcu_thread_online,
    .register_thread = gracetree_urcu_qsbr_register_thread,
    .unregister_thread = gracetree_urcu_qsbr_unregister_thread,
    .barrier = gracetree_urcu_qsbr_barrier,
    .register_rculfhash_atfork = add_table_hooks,
    .unregister_rculfhash_atfork = remove_table_hooks,
    .update_start_poll_synchronize_rcu = gracetree_urcu_qsbr_start_poll,
    .update_poll_state_synchronize_rcu = gracetree_urcu_qsbr_poll};

}  // extern "C"

}  // namespace gracetree::urcu
