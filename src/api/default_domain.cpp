// A thread's life in the default domain: its first use, its regions, a fork(), and its end.
//
// A processor's guards cannot be interrupted by one another, but liburcu lets a signal handler, or a wrapper
// of malloc(), open a section anywhere. So every call marks the thread (ThreadRegions::in_call), and a region
// that finds the mark is an *inner* one: an interrupt, or a fallback section while the thread has no
// processor. The mark cannot change while an inner region is open, so its end takes the same way as its
// start.
#include "api/default_domain.hpp"

#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

#include "api/domain_chain.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/exit_gate.hpp"
#include "host/os/machine.hpp"
#include "host/os/service_thread.hpp"
#include "host/os/threads.hpp"
#include "host/read/exemption.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::compat {
namespace {

// Handlers nest this deep only if each interrupts the one before as that enters or leaves its interrupt.
constexpr unsigned kMostInterrupts = 16;

constinit pthread_once_t hooks_once = PTHREAD_ONCE_INIT;  // glibc starts it again in the child of a fork()
constinit pthread_key_t exit_key;
// The program's threads that have used the domain and not ended, and its first. The library's own threads
// would keep a process alive after the last.
constinit std::atomic<unsigned> users{0};
constinit std::atomic<unsigned> wind_downs{0};  // asked for and not done. While not 0, one thread does them
constinit std::atomic<const Helpers*> helpers{nullptr};

}  // namespace

// A user keeps the library's threads running. A helper is one of those that may wait for a grace period.
enum class Role : std::uint8_t { none, user, helper };

// While something is to be done at the end of the outermost region, thread_regions has no processor.
struct ThreadState {
  Processor* processor = nullptr;
  bool busy = false;
  bool online_in_fallback = false;  // went online inside another call, so the processor is not busy
  bool only_waits = false;          // the call that it is in changes no section
  bool passed_cap = false;
  bool exiting = false;       // the key's destructor has run, and may not run again
  bool in_fallback = false;   // its section began before fork(), or with no memory for a processor
  bool lacks_memory = false;  // its last try for a processor failed
  Role role = Role::none;
  bool reads_in_handlers = false;
  unsigned covered = 0;  // inner regions, counted only while an interrupt is wholly entered
  unsigned interrupts = 0;
  unsigned unplaced = 0;  // inner regions that are fallback sections
  std::array<InterruptToken, kMostInterrupts> tokens{};
  ThreadRegions* regions = nullptr;  // the thread's own, which spares finding a second thread_local
};

namespace {

constinit thread_local ThreadState own;

class InCall {
 public:
  InCall() noexcept { thread_regions.mark(true); }
  ~InCall() { thread_regions.mark(before_); }
  InCall(const InCall&) = delete;
  InCall& operator=(const InCall&) = delete;

 private:
  const bool before_ = thread_regions.in_call;
};

// Pairs with a signal handler on this thread.
void handler_fence() noexcept { std::atomic_signal_fence(std::memory_order_seq_cst); }

void ensure_hooks();

void update_fast_path() {
  thread_regions.processor = own.passed_cap || own.exiting || own.in_fallback ? nullptr : own.processor;
}

// Whoever may start the library's threads calls this first.
void note_user() {
  if (own.role != Role::none || host::on_service_thread()) return;
  ensure_hooks();
  own.role = Role::user;
  ++users;
  pthread_setspecific(exit_key, &own);
}

void block_signals() noexcept {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, nullptr);
}

// Ends the library's threads once their work is done, unless a user has come meanwhile.
void wind_down() {
  for (bool pending = true; pending;) {
    if (users != 0) return;
    const Helpers* const shown = helpers.load();
    if (shown != nullptr) shown->finish();
    domain_chain::await_deleters(kLongestHold);
    pending = domain_chain::has_pending() || (shown != nullptr && shown->pending() != 0);
  }
  if (const Helpers* shown = helpers.load()) shown->finish();
  domain_chain::stop_idle_threads();
  if (users != 0) domain_chain::start_threads();  // A newcomer may have found them still running.
}

void serve_wind_downs() {
  own.role = Role::helper;
  for (unsigned asked = wind_downs; asked != 0; asked = wind_downs -= asked) wind_down();
}

// That takes a thread of its own, since the work may be waiting for whoever joins this one. It may be the
// last, and run the static destructors, so it must be free to wait: a service thread only hands its settings
// on.
void end_use() {
  if (own.role != Role::user) return;
  own.role = Role::none;
  const bool was_last = --users == 0;
  if (!was_last || !domain_chain::exist()) return;
  const bool is_served = wind_downs++ != 0;
  if (is_served) return;
  const host::CancellationHeld held;
  bool started = false;
  const auto start = [&] {
    try {
      host::OwnThread(serve_wind_downs).detach();
      started = true;
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): `started` says so
    }
  };
  try {
    host::start_service("gracetree-end", domain_chain::service_cores(), start).join();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): `started` says so
  }
  if (started) return;
  wind_downs = 0;
  domain_chain::stop_idle_threads();
}

void open_unplaced_region() noexcept {
  ++own.unplaced;
  domain_chain::open_fallback_section();
}

void close_unplaced_region() noexcept {
  domain_chain::close_fallback_section();
  --own.unplaced;
}

[[gnu::noinline]] void join() {
  const int error = errno;
  const host::CancellationHeld held;
  // An online thread's wrapper of malloc() reads with no region.
  const bool online = own.busy;
  if (online) open_unplaced_region();
  note_user();
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  Processor* const processor = domain_chain::take_place(name[0] == '\0' ? "thread" : name.data());
  handler_fence();
  own.processor = processor;
  own.lacks_memory = processor == nullptr;
  if (processor != nullptr) {
    for (unsigned left = thread_regions.open; left > 0; --left) processor->lock();
    if (own.busy) processor->busy();
  }
  if (online) close_unplaced_region();
  if (!own.exiting) pthread_setspecific(exit_key, &own);
  update_fast_path();
  if (!own.exiting && processor != nullptr) domain_chain::start_threads();
  errno = error;
}

// Null if malloc() fails. A thread that may be in a signal handler then tries again only in a wait.
Processor* own_processor() {
  if (own.processor == nullptr && !(own.lacks_memory && own.reads_in_handlers)) join();
  return own.processor;
}

void begin_section_without_processor() {
  if (!std::exchange(own.in_fallback, true))
    domain_chain::open_watched_section("it has not left a section that it began while malloc() failed");
}

// The allocator may be locked here, and an exec may follow. So a section goes on as a fallback one, and
// stays so until it ends: a grace period could miss one that moved to a place.
void forget_parent() {
  const InCall marked;
  own.processor = nullptr;
  handler_fence();
  domain_chain::forget();
  own.interrupts = 0;
  for (unsigned inner = std::exchange(own.covered, 0) + std::exchange(own.unplaced, 0); inner > 0; --inner)
    open_unplaced_region();
  users = own.role == Role::user ? 1 : 0;
  wind_downs = 0;
  note_user();
  if (std::exchange(own.online_in_fallback, false)) own.busy = true;
  own.in_fallback = thread_regions.open > 0 || own.busy;
  if (own.in_fallback)
    domain_chain::open_watched_section("it has not left the section in which it called fork()");
  update_fast_path();
}

void end_fallback_section() {
  if (!std::exchange(own.in_fallback, false)) return;
  domain_chain::close_watched_section();
  update_fast_path();
}

// A handler's region would have to allocate from here on, so the thread takes no signal.
void leave() {
  const InCall marked;
  if (own.reads_in_handlers) block_signals();
  own.exiting = true;
  update_fast_path();
  if (thread_regions.open == 0 && !own.busy) delete std::exchange(own.processor, nullptr);
  end_use();
}

// A key's destructor runs after those of thread_local objects. Other keys' destructors may follow it, and end
// a region or open one. No death ends a fallback section, so that ends once they have had a round.
void end_thread(void* /*key_value*/) {
  const InCall marked;
  if (own.online_in_fallback) {
    own.online_in_fallback = false;
    if (own.in_fallback) domain_chain::close_watched_section();
    own.in_fallback = true;
  }
  if (own.in_fallback && own.exiting) end_fallback_section();
  if (own.in_fallback) pthread_setspecific(exit_key, &own);
  leave();
}

void register_hooks() {
  host::guard_topology_against_fork();
  host::guard_busy_count_against_fork();
  if (pthread_key_create(&exit_key, end_thread) != 0 || pthread_atfork(nullptr, nullptr, forget_parent) != 0)
    host::die("cannot register the thread-exit and fork handlers");
}

void ensure_hooks() { pthread_once(&hooks_once, register_hooks); }

// At load time, since a handler that is registered during another thread's fork() does not run in its child.
[[gnu::constructor(101)]] void begin_process() {
  ensure_hooks();
  if (gettid() == getpid()) note_user();
}

void require(Status status, const char* call) {
  if (status == Status::ok) return;
  std::fprintf(stderr, "gracetree: %s: %s\n", call, std::string(to_string(status)).c_str());
  std::abort();
}

// Bounded, since a reader may be waiting for a lock that the caller holds. In a deleter it returns at once,
// and so it does during exit, when no deleter begins.
[[gnu::noinline]] void hold_at_cap() {
  own.passed_cap = false;
  update_fast_path();
  if (!host::exit_has_begun()) domain_chain::await_deleters(kLongestHold);
}

void open_inner_region() noexcept {
  if (own.processor == nullptr || own.unplaced != 0) return open_unplaced_region();
  if (own.covered == 0) {
    if (own.interrupts == kMostInterrupts) host::die("signal handlers have nested more than 16 deep");
    InterruptToken& token = own.tokens[own.interrupts++];
    handler_fence();
    token = own.processor->enter_interrupt();
    handler_fence();
  }
  ++own.covered;
}

void close_inner_region() noexcept {
  if (own.unplaced != 0) return close_unplaced_region();
  if (--own.covered != 0) return;
  handler_fence();
  own.processor->exit_interrupt(own.tokens[own.interrupts - 1]);
  handler_fence();
  --own.interrupts;
}

void open_own_region() noexcept {
  if (thread_regions.in_call) return open_inner_region();
  const InCall marked;
  Processor* const processor = own_processor();
  ++thread_regions.open;
  processor != nullptr ? processor->lock() : begin_section_without_processor();
}

void close_own_region() noexcept {
  if (thread_regions.in_call) return close_inner_region();
  const InCall marked;
  if (own.processor != nullptr) own.processor->unlock();
  if (--thread_regions.open > 0) return;
  if (!own.busy) end_fallback_section();
  if (own.exiting) leave();
  if (own.passed_cap) hold_at_cap();
}

void wait_own(Status (*wait)(), const char* call) noexcept {
  const bool outermost = !thread_regions.in_call;
  const InCall marked;
  note_user();
  if (outermost && own.lacks_memory && !own.exiting) join();
  if (outermost) own.only_waits = true;
  handler_fence();
  require(own.in_fallback ? Status::in_section : wait(), call);
  if (outermost) own.only_waits = false;
  handler_fence();
}

void synchronize_own() noexcept { wait_own(domain_chain::synchronize, "rcu_synchronize"); }

void barrier_own() noexcept { wait_own(domain_chain::barrier, "rcu_barrier"); }

ThreadRegions& own_regions() noexcept { return thread_regions; }

void prepare_own_for_handlers() noexcept {
  own.reads_in_handlers = true;
  if (thread_regions.in_call) return;
  const InCall marked;
  own_processor();
}

// Whether the caller has interrupted something that may be changing the processor's section.
// A wait does so only while it has a processor that lingers report.
bool section_in_flux() noexcept {
  return thread_regions.in_call && (!own.only_waits || own.interrupts != 0 ||
                                    (!own.busy && own.processor != nullptr && own.processor->in_section()));
}

// The caller has blocked signals. A handler that goes online leaves the processor alone if it must.
void set_own_mode(Mode mode) noexcept {
  if (std::exchange(own.online_in_fallback, false)) {
    domain_chain::close_watched_section();
    if (mode == Mode::idle && (!own.busy || section_in_flux())) return;
  }
  if (mode == Mode::busy && section_in_flux() && own.processor != nullptr) {
    own.online_in_fallback = true;
    return domain_chain::open_watched_section(
        "it went online in a signal handler, and has not gone offline or quiescent");
  }
  const InCall marked;
  host::block_signals_in_pauses();  // qsbr's rcu_read_lock is empty, in a handler too
  own.busy = mode == Mode::busy;
  Processor* const processor = own_processor();
  if (own.busy) return processor != nullptr ? processor->busy() : begin_section_without_processor();
  if (processor != nullptr) {
    // Outside a guard, a change of mode would take an inner region for a lost exit, and end it.
    const bool in_inner_region = own.covered != 0;
    if (in_inner_region) processor->lock();
    mode == Mode::idle ? processor->idle() : processor->offline();
    if (in_inner_region) processor->unlock();
  }
  if (thread_regions.open == 0) end_fallback_section();
  if (own.exiting) leave();
}

void pass_own_safe_point() noexcept {
  if (thread_regions.in_call) return;
  if (own.online_in_fallback) {
    const host::SignalsBlocked blocked;
    return set_own_mode(Mode::busy);
  }
  const InCall marked;
  Processor* const processor = own_processor();
  if (processor != nullptr) processor->quiescent();
  if (thread_regions.open != 0) return;
  if (processor != nullptr) [[likely]]
    return end_fallback_section();
  const host::SignalsBlocked blocked;  // A handler may read between the two sections.
  end_fallback_section();
  if (own.busy) begin_section_without_processor();
}

void become_own_helper() noexcept {
  if (own.role == Role::user) --users;
  own.role = Role::helper;
}

const Options& own_options() {
  const InCall marked;
  note_user();
  return domain_chain::options();
}

void show_own_helpers(const Helpers& shown) {
  const InCall marked;
  helpers = &shown;
  domain_chain::start_threads();
  host::Attachment::of(domain_chain::first_domain()).count_callbacks = shown.pending;
}

// A leak checker counts each thread that is left. A later use starts them again.
[[gnu::destructor(101)]] void stop_threads() { domain_chain::stop_idle_threads(); }

}  // namespace

void schedule_own(std::function<void()>&& deleter, std::size_t bytes, const void* object) {
  const InCall marked;
  note_user();
  if (!domain_chain::schedule(std::move(deleter), bytes, object)) {
    own.passed_cap = true;
    update_fast_path();
  }
  if (own.passed_cap && thread_regions.open == 0) hold_at_cap();
}

// A handler that lands here and goes online finds the mark, and takes a fallback section. One that returns in
// another state than it found leaves the rest to set_own_mode().
bool try_setting_mode(ThreadState& thread, Mode mode, Mode& shown) noexcept {
  ThreadRegions& regions = *thread.regions;
  if (regions.in_call) return false;
  regions.mark(true);
  Processor* const processor = thread.online_in_fallback ? nullptr : regions.processor;
  if (processor != nullptr && mode == Mode::busy) {
    if (shown == Mode::offline) host::block_signals_in_pauses();
    processor->busy();
    thread.busy = true;
    handler_fence();
    shown = mode;
  } else if (processor != nullptr) {
    shown = mode;
    handler_fence();
    thread.busy = false;
    mode == Mode::idle ? processor->idle() : processor->offline();
  }
  regions.mark(false);
  return processor != nullptr && !thread.online_in_fallback && shown == mode;
}

ThreadState& own_thread_state() noexcept {
  own.regions = &thread_regions;
  return own;
}

[[gnu::used]] constinit const DefaultDomain gracetree_own_default_domain{
    .open_region = open_own_region,
    .close_region = close_own_region,
    .schedule = [](std::function<void()>&& deleter,
                   std::size_t bytes) { schedule_own(std::move(deleter), bytes, nullptr); },
    .synchronize = synchronize_own,
    .barrier = barrier_own,
    .regions = own_regions,
    .prepare_for_handlers = prepare_own_for_handlers,
    .set_mode = set_own_mode,
    .quiescent = pass_own_safe_point,
    .become_helper = become_own_helper,
    .show_helpers = show_own_helpers,
    .options = own_options};

}  // namespace gracetree::compat
