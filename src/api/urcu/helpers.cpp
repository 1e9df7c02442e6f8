#include "api/urcu/helpers.hpp"

#include <sched.h>
#include <sys/sysinfo.h>

#include <array>
#include <cerrno>
#include <memory>
#include <utility>
#include <vector>

#include "api/urcu/deferred.hpp"
#include "api/urcu/readers.hpp"
#include "host/os/errors.hpp"
#include "host/os/race_detector.hpp"

namespace gracetree::urcu {
namespace {

constexpr std::chrono::milliseconds kFirstPatience{20};

struct Listed {
  Callbacks helper;
  Listed* older = nullptr;
};

struct Choices {
  Callbacks& fallback;
  Callbacks& deferred;  // defer_rcu's, which callbacks may wait for, and the reverse
  std::vector<std::atomic<Callbacks*>> of_core{static_cast<std::size_t>(get_nprocs_conf())};
  std::atomic<bool> any_of_core{false};
  std::atomic<unsigned> in_use{1};
};

constinit std::atomic<Listed*> newest{nullptr};
constinit thread_local std::array<Callbacks*, 2> of_thread{};

constinit std::atomic<urcu_atfork*> table_hooks{nullptr};
constinit std::atomic<unsigned> table_hook_users{0};

struct Pause {
  unsigned depth = 0;
  Listed* helpers = nullptr;  // those that are made later are not paused
  urcu_atfork* tables = nullptr;
};
constinit thread_local Pause own_pause;

Listed* all_helpers() noexcept {
  Listed* const list = newest.load();
  host::note_acquire(&newest);
  return list;
}

Callbacks& new_helper(Flavour flavour, int core, Callbacks::Takes takes = Callbacks::Takes::callbacks) {
  auto* listed = new Listed{{flavour, core, takes}, newest.load()};
  host::note_release(&newest);
  while (!newest.compare_exchange_weak(listed->older, listed)) continue;
  return listed->helper;
}

Choices& choices(Flavour flavour) {
  static auto* const locked =
      new Choices{new_helper(Flavour::locked, -1), new_helper(Flavour::locked, -1, Callbacks::Takes::runs)};
  static auto* const qsbr =
      new Choices{new_helper(Flavour::qsbr, -1), new_helper(Flavour::qsbr, -1, Callbacks::Takes::runs)};
  return flavour == Flavour::qsbr ? *qsbr : *locked;
}

std::atomic<Callbacks*>* choice_of(Flavour flavour, int core) noexcept {
  auto& of_core = choices(flavour).of_core;
  return core >= 0 && std::cmp_less(core, of_core.size()) ? &of_core[static_cast<std::size_t>(core)]
                                                          : nullptr;
}

void forget_threads() {
  forget_own_runs();
  bool paused = false;
  for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older) {
    paused = paused || listed == own_pause.helpers;
    listed->helper.forget_thread(paused);
  }
}

// At load time, so that in a child the handler runs after the default domain's and before the program's.
[[gnu::constructor(102)]] void register_fork_handler() {
  choices(Flavour::locked);
  if (pthread_atfork(nullptr, nullptr, forget_threads) != 0) host::die("cannot register the fork handler");
}

// Before the default domain's. A leak checker counts each thread that is left.
[[gnu::destructor(102)]] void stop_threads() {
  for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older)
    listed->helper.stop_if_idle();
}

// Visits each helper from `first` on, and round the list, until `visit` is false. Returns where that was.
// Those of defer_rcu() come last, since any callback may wait for them.
Listed* visit_from(Listed* helpers, Listed* first, const auto& visit) {
  for (const bool takes_runs : {false, true}) {
    Listed* listed = first;
    do {
      if (listed->helper.takes_runs() == takes_runs && !visit(listed)) return listed;
      listed = listed->older != nullptr ? listed->older : helpers;
    } while (listed != first);
  }
  return nullptr;
}

// Null if all are paused. Otherwise none is, and the result is the helper that was too slow, and has since
// been idle.
Listed* try_pausing(Listed* helpers, Listed* first, std::chrono::nanoseconds patience) {
  Listed* const busy =
      visit_from(helpers, first, [&](Listed* each) { return each->helper.try_pause(patience); });
  if (busy == nullptr) return nullptr;
  visit_from(helpers, first, [&](Listed* each) {
    if (each != busy) each->helper.resume();
    return each != busy;
  });
  busy->helper.pause();
  busy->helper.resume();
  return busy;
}

// A callback may be waiting for another helper. So none stays paused for long while another is awaited, and
// the helper that was awaited then gets a try in which it is paused first.
void pause_all(Listed* const helpers) {
  for (std::chrono::nanoseconds patience = kFirstPatience; helpers != nullptr; patience *= 2) {
    Listed* const busy = try_pausing(helpers, helpers, patience);
    if (busy == nullptr || try_pausing(helpers, busy, patience) == nullptr) return;
  }
}

// False unless it ended the outermost pause.
bool end_pause(void (*urcu_atfork::*hook)(void*)) {
  if (own_pause.depth == 0 || --own_pause.depth != 0) return false;
  for (Listed* listed = std::exchange(own_pause.helpers, nullptr); listed != nullptr; listed = listed->older)
    listed->helper.resume();
  if (own_pause.tables != nullptr) (own_pause.tables->*hook)(own_pause.tables->priv);
  return true;
}

void add_to(Callbacks& helper, rcu_head* head, void (*function)(rcu_head*)) {
  const unsigned sharers = choices(helper.flavour()).in_use.load(std::memory_order_relaxed);
  if (!helper.add(head, function, sharers) && !in_any_section()) helper.hold_at_cap();
}

// The stall detector asks at each patrol, which is also when a helper with no thread tries again.
std::uint64_t pending_callbacks() noexcept {
  std::uint64_t count = 0;
  for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older) {
    listed->helper.start_if_due();
    count += listed->helper.pending();
  }
  return count;
}

void finish_helpers() noexcept {
  for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older)
    listed->helper.await(listed->helper.request_barrier());
  stop_threads();
}

}  // namespace

constinit const compat::Helpers kHelpers{pending_callbacks, finish_helpers};

Callbacks& default_helper(Flavour flavour) noexcept { return choices(flavour).fallback; }

Callbacks& current_helper(Flavour flavour) noexcept {
  Callbacks* helper = thread_helper(flavour);
  if (helper == nullptr && choices(flavour).any_of_core) helper = core_helper(flavour, sched_getcpu());
  return helper != nullptr ? *helper : default_helper(flavour);
}

Callbacks& create_helper(Flavour flavour, int core) noexcept {
  if (choice_of(flavour, core) == nullptr) core = -1;
  ++choices(flavour).in_use;
  for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older) {
    if (listed->helper.flavour() == flavour && listed->helper.try_claim(core)) return listed->helper;
  }
  return new_helper(flavour, core);
}

void free_helper(Callbacks* helper) noexcept {
  if (helper == nullptr) return;
  Choices& own = choices(helper->flavour());
  if (helper != &own.fallback && helper != &own.deferred && helper->release()) --own.in_use;
}

void begin_serving(Callbacks& helper) noexcept {
  compat::default_domain().become_helper();
  host::back_off_patiently();
  if (!helper.takes_runs()) thread_helper(helper.flavour()) = &helper;
}

Callbacks*& thread_helper(Flavour flavour) noexcept { return of_thread[static_cast<std::size_t>(flavour)]; }

Callbacks* core_helper(Flavour flavour, int core) noexcept {
  const std::atomic<Callbacks*>* choice = choice_of(flavour, core);
  Callbacks* helper = choice != nullptr ? choice->load() : nullptr;
  host::note_acquire(&newest);
  return helper;
}

int set_core_helper(Flavour flavour, int core, Callbacks* helper) noexcept {
  std::atomic<Callbacks*>* choice = choice_of(flavour, core);
  if (choice == nullptr) return -(errno = EINVAL);
  choices(flavour).any_of_core = true;
  Callbacks* none = nullptr;
  if (helper == nullptr) choice->store(nullptr);
  return helper == nullptr || choice->compare_exchange_strong(none, helper) ? 0 : -(errno = EEXIST);
}

void create_core_helpers(Flavour flavour) noexcept {
  for (int core = 0; choice_of(flavour, core) != nullptr; ++core) {
    Callbacks& helper = create_helper(flavour, core);
    if (set_core_helper(flavour, core, &helper) != 0) free_helper(&helper);
  }
}

void free_core_helpers(Flavour flavour) noexcept {
  for (std::atomic<Callbacks*>& choice : choices(flavour).of_core) free_helper(choice.exchange(nullptr));
}

void call(Flavour flavour, rcu_head* head, void (*function)(rcu_head*)) noexcept {
  add_to(current_helper(flavour), head, function);
}

// Always to one helper, so that a thread's deferred calls stay in order.
void defer(Flavour flavour, void (*function)(void*), void* argument) noexcept {
  if (append_to_run(flavour, {function, argument})) return;
  rcu_head* const run = begin_run(flavour, {function, argument});
  add_to(choices(flavour).deferred, run, run->func);
}

// Asks every helper before it waits for any, so that they share a grace period. A deferred function waits
// only for callbacks.
void barrier(Flavour flavour) noexcept {
  wait_outside_sections(flavour, [&] {
    std::vector<std::pair<Callbacks*, std::uint64_t>> rounds;
    for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older) {
      const bool is_caller = &listed->helper == &choices(flavour).deferred && listed->helper.serves_here();
      if (listed->helper.flavour() == flavour && !is_caller)
        rounds.emplace_back(&listed->helper, listed->helper.request_barrier());
    }
    for (const auto& [helper, round] : rounds) helper->await(round);
  });
}

void defer_barrier(Flavour flavour) noexcept {
  Callbacks& helper = choices(flavour).deferred;
  if (helper.has_run_all()) return;
  wait_outside_sections(flavour, [&] { helper.await(helper.request_barrier()); });
}

void before_fork() noexcept {
  if (own_pause.depth++ != 0) return;
  own_pause.tables = table_hook_users != 0 ? table_hooks.load() : nullptr;
  own_pause.helpers = all_helpers();
  pause_all(own_pause.helpers);
  if (own_pause.tables != nullptr) own_pause.tables->before_fork(own_pause.tables->priv);
}

void after_fork_parent() noexcept { end_pause(&urcu_atfork::after_fork_parent); }

// As with liburcu, the child keeps only the default helpers. The others first run what they hold.
void after_fork_child() noexcept {
  if (!end_pause(&urcu_atfork::after_fork_child)) return;
  of_thread = {};
  for (const Flavour flavour : {Flavour::locked, Flavour::qsbr}) free_core_helpers(flavour);
  for (Listed* listed = all_helpers(); listed != nullptr; listed = listed->older)
    free_helper(&listed->helper);
}

void add_table_hooks(urcu_atfork* hooks) noexcept {
  table_hooks = hooks;
  ++table_hook_users;
}

void remove_table_hooks(urcu_atfork* /*hooks*/) noexcept { --table_hook_users; }

}  // namespace gracetree::urcu
