// The symbols that <urcu/gracetree-calls.h> declares under liburcu's names.
#include <pthread.h>

#include <cerrno>
#include <memory>

#include "api/urcu/callbacks.hpp"
#include "api/urcu/readers.hpp"
#include "host/os/errors.hpp"

namespace gracetree::urcu {
namespace {

constinit std::atomic<urcu_atfork*> table_hooks{nullptr};  // liburcu has one set for all its hash tables
constinit std::atomic<unsigned> table_hook_users{0};
constinit thread_local urcu_atfork* paused_tables = nullptr;
constinit thread_local unsigned pauses = 0;  // each flavour's hook may be called for one fork()
constinit thread_local call_rcu_data* thread_helper = nullptr;

Callbacks& callbacks(Flavour flavour) {
  static auto* const locked = new Callbacks(Flavour::locked);
  static auto* const qsbr = new Callbacks(Flavour::qsbr);
  return flavour == Flavour::qsbr ? *qsbr : *locked;
}

void forget_threads() {
  for (const Flavour flavour : {Flavour::locked, Flavour::qsbr})
    callbacks(flavour).forget_thread(pauses != 0);
}

// At load time, so that in a child the handler runs after the default domain's and before the program's.
[[gnu::constructor(102)]] void register_fork_handler() {
  callbacks(Flavour::locked);
  if (pthread_atfork(nullptr, nullptr, forget_threads) != 0) host::die("cannot register the fork handler");
}

void after_fork(void (*urcu_atfork::*hook)(void*)) {
  if (pauses == 0 || --pauses != 0) return;
  for (const Flavour flavour : {Flavour::locked, Flavour::qsbr}) callbacks(flavour).resume();
  if (paused_tables != nullptr) (paused_tables->*hook)(paused_tables->priv);
}

void add_table_hooks(urcu_atfork* hooks) {
  table_hooks = hooks;
  ++table_hook_users;
}
void remove_table_hooks(urcu_atfork* /*hooks*/) { --table_hook_users; }

void call(Flavour flavour, rcu_head* head, void (*function)(rcu_head*)) {
  Callbacks& queue = callbacks(flavour);
  if (!queue.add(head, function) && !is_locked() && !is_online()) queue.hold_at_cap();
}

void defer(Flavour flavour, void (*function)(void*), void* argument) {
  struct Deferred : rcu_head {
    void (*function)(void*);
    void* argument;
  };
  call(flavour, new Deferred{{}, function, argument}, [](rcu_head* head) {
    const std::unique_ptr<Deferred> deferred(static_cast<Deferred*>(head));
    deferred->function(deferred->argument);
  });
}

void barrier(Flavour flavour) {
  wait_outside_sections(flavour, [&] { callbacks(flavour).barrier(); });
}

// Every helper of a flavour is its one queue.
call_rcu_data* helper(Flavour flavour) { return reinterpret_cast<call_rcu_data*>(&callbacks(flavour)); }

void nothing() {}

}  // namespace

// The calls that differ only in their flavour.
// NOLINTBEGIN(bugprone-macro-parentheses): the macro holds definitions
#define GRACETREE_DEFINE_FLAVOUR(kind)                                                               \
  void gracetree_urcu_##kind##_synchronize() noexcept { synchronize(Flavour::kind); }                \
  void gracetree_urcu_##kind##_barrier() noexcept { barrier(Flavour::kind); }                        \
  void gracetree_urcu_##kind##_call(rcu_head* head, void (*function)(rcu_head*)) noexcept {          \
    call(Flavour::kind, head, function);                                                             \
  }                                                                                                  \
  void gracetree_urcu_##kind##_defer(void (*function)(void*), void* argument) noexcept {             \
    defer(Flavour::kind, function, argument);                                                        \
  }                                                                                                  \
  urcu_gp_poll_state gracetree_urcu_##kind##_start_poll() noexcept {                                 \
    return {callbacks(Flavour::kind).request_round()};                                               \
  }                                                                                                  \
  bool gracetree_urcu_##kind##_poll(urcu_gp_poll_state state) noexcept {                             \
    return callbacks(Flavour::kind).grace_period_is_over(state.round);                               \
  }                                                                                                  \
  call_rcu_data* gracetree_urcu_##kind##_default_helper() noexcept { return helper(Flavour::kind); } \
  call_rcu_data* gracetree_urcu_##kind##_create_helper(unsigned long, int) noexcept {                \
    return helper(Flavour::kind);                                                                    \
  }
// NOLINTEND(bugprone-macro-parentheses)

extern "C" {

GRACETREE_DEFINE_FLAVOUR(locked)
GRACETREE_DEFINE_FLAVOUR(qsbr)

// A thread keeps its processor until it ends. No grace period waits for an idle one.
void gracetree_urcu_locked_register_thread() noexcept { join(); }
void gracetree_urcu_locked_unregister_thread() noexcept {}
int gracetree_urcu_locked_read_ongoing() noexcept { return is_locked() ? 1 : 0; }
void gracetree_urcu_read_lock() noexcept { read_lock(); }
void gracetree_urcu_read_unlock() noexcept { read_unlock(); }

void gracetree_urcu_qsbr_register_thread() noexcept { set_online(true); }
void gracetree_urcu_qsbr_unregister_thread() noexcept { set_online(false); }
int gracetree_urcu_qsbr_read_ongoing() noexcept { return is_online() ? 1 : 0; }
void gracetree_urcu_quiescent_state() noexcept { pass_quiescent_state(); }
void gracetree_urcu_thread_online() noexcept { set_online(true); }
void gracetree_urcu_thread_offline() noexcept { set_online(false); }

int gracetree_urcu_defer_register_thread() noexcept { return 0; }

void gracetree_urcu_before_fork() noexcept {
  if (pauses++ != 0) return;
  paused_tables = table_hook_users != 0 ? table_hooks.load() : nullptr;
  for (const Flavour flavour : {Flavour::locked, Flavour::qsbr}) callbacks(flavour).pause();
  if (paused_tables != nullptr) paused_tables->before_fork(paused_tables->priv);
}
void gracetree_urcu_after_fork_parent() noexcept { after_fork(&urcu_atfork::after_fork_parent); }
void gracetree_urcu_after_fork_child() noexcept { after_fork(&urcu_atfork::after_fork_child); }

void gracetree_urcu_free_helper(call_rcu_data* /*helper*/) noexcept {}
call_rcu_data* gracetree_urcu_cpu_helper(int /*cpu*/) noexcept { return nullptr; }
int gracetree_urcu_set_cpu_helper(int cpu, call_rcu_data* /*helper*/) noexcept {
  return cpu < 0 ? -(errno = EINVAL) : 0;
}
int gracetree_urcu_create_cpu_helpers(unsigned long /*flags*/) noexcept { return 0; }
call_rcu_data* gracetree_urcu_thread_helper() noexcept { return thread_helper; }
void gracetree_urcu_set_thread_helper(call_rcu_data* chosen) noexcept { thread_helper = chosen; }
pthread_t gracetree_urcu_thread_of_helper(call_rcu_data* chosen) noexcept {
  return reinterpret_cast<Callbacks*>(chosen)->thread();
}

extern const rcu_flavor_struct gracetree_urcu_locked_flavor{
    .read_lock = read_lock,
    .read_unlock = read_unlock,
    .read_ongoing = gracetree_urcu_locked_read_ongoing,
    .read_quiescent_state = nothing,
    .update_call_rcu = gracetree_urcu_locked_call,
    .update_synchronize_rcu = gracetree_urcu_locked_synchronize,
    .update_defer_rcu = gracetree_urcu_locked_defer,
    .thread_offline = nothing,
    .thread_online = nothing,
    .register_thread = join,
    .unregister_thread = nothing,
    .barrier = gracetree_urcu_locked_barrier,
    .register_rculfhash_atfork = add_table_hooks,
    .unregister_rculfhash_atfork = remove_table_hooks};

extern const rcu_flavor_struct gracetree_urcu_qsbr_flavor{
    .read_lock = nothing,
    .read_unlock = nothing,
    .read_ongoing = gracetree_urcu_qsbr_read_ongoing,
    .read_quiescent_state = pass_quiescent_state,
    .update_call_rcu = gracetree_urcu_qsbr_call,
    .update_synchronize_rcu = gracetree_urcu_qsbr_synchronize,
    .update_defer_rcu = gracetree_urcu_qsbr_defer,
    .thread_offline = gracetree_urcu_thread_offline,
    .thread_online = gracetree_urcu_thread_online,
    .register_thread = gracetree_urcu_qsbr_register_thread,
    .unregister_thread = gracetree_urcu_qsbr_unregister_thread,
    .barrier = gracetree_urcu_qsbr_barrier,
    .register_rculfhash_atfork = add_table_hooks,
    .unregister_rculfhash_atfork = remove_table_hooks};

}  // extern "C"

}  // namespace gracetree::urcu
