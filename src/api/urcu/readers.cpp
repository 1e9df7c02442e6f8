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

struct QsbrState {
  bool registered = false;
  bool online = false;
};
constinit thread_local QsbrState own;
constinit thread_local bool runs_deferred = false;

// Those of the process's first copy of the library, which need not be this one.
compat::ThreadRegions& regions() noexcept {
  return *reinterpret_cast<compat::ThreadRegions*>(gracetree_urcu_self.regions);
}

// The only writer of `own`. A signal handler reads if `own` says so, with no call to the library, and may
// itself go online for a moment. So none may run while `own` and the processor's mode differ.
void change_mode(Mode mode) noexcept {
  const host::SignalsBlocked blocked;
  // First, or a wrapper of malloc() might come back here while the thread takes its place.
  own = {.registered = mode != Mode::offline, .online = mode == Mode::busy};
  compat::default_domain().set_mode(mode);
  if (gracetree_urcu_self.regions == nullptr) join();
}

}  // namespace

void join() noexcept {
  const compat::DefaultDomain& domain = compat::default_domain();
  gracetree_urcu_self.regions = reinterpret_cast<gracetree_urcu_regions*>(&domain.regions());
  domain.prepare_for_handlers();
  if (Processor* processor = regions().processor;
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

extern "C" void gracetree_urcu_finish_lock(bool swapped) { regions().processor->finish_lock(swapped); }
extern "C" void gracetree_urcu_finish_unlock() { regions().processor->finish_unlock(); }

bool is_locked() noexcept { return gracetree_urcu_self.locks != 0; }

bool in_any_section() noexcept {
  return is_locked() || is_online() || compat::default_domain().regions().open != 0;
}

void set_registered(Flavour flavour, bool registered) noexcept {
  if (flavour == Flavour::locked) {
    if (registered) join();
  } else if (registered) {
    set_online(true);
  } else if (own.registered) {
    gracetree_urcu_self.online_at_lock = runs_deferred;
    change_mode(Mode::offline);
  }
}

extern "C" void gracetree_urcu_begin_reading() { set_online(true); }

void set_online(bool online) noexcept {
  gracetree_urcu_self.online_at_lock = runs_deferred && !online;
  if (own.online != online) change_mode(online ? Mode::busy : Mode::idle);
}

void set_runs_deferred(bool runs) noexcept {
  runs_deferred = runs;
  set_online(false);
}

bool is_online() noexcept { return own.online; }

// As in liburcu, it brings a registered thread that is offline back.
extern "C" void gracetree_urcu_quiescent_state() {
  if (own.online) return compat::default_domain().quiescent();
  if (own.registered && !regions().in_call) set_online(true);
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
