#include "api/urcu/readers.hpp"

#include "api/default_domain.hpp"
#include "host/os/errors.hpp"
#include "host/os/threads.hpp"

__thread gracetree_urcu_reader gracetree_urcu_self;

namespace gracetree::urcu {
namespace {

static_assert(offsetof(gracetree_urcu_regions, watch) == offsetof(compat::ThreadRegions, processor) &&
              offsetof(gracetree_urcu_regions, open) == offsetof(compat::ThreadRegions, open) &&
              offsetof(gracetree_urcu_regions, in_call) == offsetof(compat::ThreadRegions, in_call));

// One variable, since a shared library pays for finding each.
struct QsbrState {
  Mode mode = Mode::offline;  // busy is online, idle is registered and offline, and offline is not registered
  bool runs_deferred = false;
  bool changes_mode = false;              // with signals unblocked
  compat::ThreadState* thread = nullptr;  // once it has joined, if the default domain is this copy's
};
constinit thread_local QsbrState own;

// Sends every inlined call to the library.
constinit thread_local compat::ThreadRegions no_regions;

// A signal handler reads if `own.mode` says so, with no call to the library, and may itself go online for a
// moment. So none may run while `own.mode` and the processor's mode differ.
[[gnu::noinline]] void change_mode_with_signals_blocked(Mode mode) noexcept {
  const host::SignalsBlocked blocked;
  // First, or a wrapper of malloc() might come back here while the thread takes its place.
  own.mode = mode;
  compat::default_domain().set_mode(mode);
  if (gracetree_urcu_self.regions == nullptr) join();
}

void change_mode(QsbrState& state, Mode mode) noexcept {
  const bool nested = std::exchange(state.changes_mode, true);
  const bool changed = state.thread != nullptr && compat::try_setting_mode(*state.thread, mode, state.mode);
  state.changes_mode = nested;
  if (!changed) change_mode_with_signals_blocked(mode);
}

}  // namespace

void join() noexcept {
  const compat::DefaultDomain& domain = compat::default_domain();
  // The inlined calls work on the processor itself, and another copy may be of another release.
  const bool is_own = &domain == &compat::gracetree_own_default_domain;
  gracetree_urcu_self.regions =
      reinterpret_cast<gracetree_urcu_regions*>(is_own ? &compat::thread_regions : &no_regions);
  if (is_own) own.thread = &compat::own_thread_state();
  domain.prepare_for_handlers();
  if (Processor* processor = domain.regions().processor;
      processor != nullptr && static_cast<void*>(&processor->watch()) != processor)
    host::die("a Processor must begin with its watch");
}

extern "C" void gracetree_urcu_read_lock() {
  if (gracetree_urcu_self.regions == nullptr) join();
  compat::default_domain().open_region();
  ++gracetree_urcu_self.locks;
}

extern "C" void gracetree_urcu_read_unlock() {
  if (gracetree_urcu_self.locks-- == 0) host::die("rcu_read_unlock without rcu_read_lock");
  compat::default_domain().close_region();
}

extern "C" void gracetree_urcu_finish_lock(bool swapped) {
  compat::thread_regions.processor->finish_lock(swapped);
}
extern "C" void gracetree_urcu_finish_unlock() { compat::thread_regions.processor->finish_unlock(); }

bool is_locked() noexcept { return gracetree_urcu_self.locks != 0; }

bool in_any_section() noexcept {
  return is_locked() || is_online() || compat::default_domain().regions().open != 0;
}

void set_registered(Flavour flavour, bool registered) noexcept {
  if (flavour == Flavour::locked) {
    if (registered) join();
  } else if (registered) {
    set_online(true);
  } else if (own.mode != Mode::offline) {
    gracetree_urcu_self.online_at_lock = own.runs_deferred;
    change_mode(own, Mode::offline);
  }
}

extern "C" void gracetree_urcu_begin_reading() { set_online(true); }

void set_online(bool online) noexcept {
  QsbrState& state = own;
  if (state.runs_deferred) [[unlikely]]
    gracetree_urcu_self.online_at_lock = !online;
  if ((state.mode == Mode::busy) != online) change_mode(state, online ? Mode::busy : Mode::idle);
}

void set_runs_deferred(bool runs) noexcept {
  own.runs_deferred = gracetree_urcu_self.online_at_lock = runs;
  set_online(false);
}

bool is_online() noexcept { return own.mode == Mode::busy; }

// As in liburcu, it brings a registered thread that is offline back. Under a wait, that would never end.
extern "C" void gracetree_urcu_quiescent_state() {
  if (is_online()) return compat::default_domain().quiescent();
  if (own.mode == Mode::idle && (own.changes_mode || !compat::default_domain().regions().in_call))
    set_online(true);
}

void require_no_section(Flavour flavour) noexcept {
  if (is_locked()) host::die("a wait for a grace period inside rcu_read_lock would never end");
  if (flavour == Flavour::locked && is_online())
    host::die("a qsbr thread must be offline to wait for another flavour's grace period");
}

void synchronize(Flavour flavour) noexcept {
  wait_outside_sections(flavour, compat::default_domain().synchronize);
}

}  // namespace gracetree::urcu
