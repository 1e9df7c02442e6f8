#include "api/urcu/deferred.hpp"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <span>
#include <utility>

#include "api/urcu/readers.hpp"
#include "gracetree/types.hpp"
#include "host/os/errors.hpp"
#include "host/os/race_detector.hpp"

namespace gracetree::urcu {
namespace {

// Taking and freeing a run needs the allocator's lock, for which the thread and the helper would contend.
constexpr unsigned kLongestRun = 1024;
constexpr std::size_t kFetchedAhead = 16;  // calls
constexpr unsigned kClosed = 1U << 31;

// Its calls follow it in memory.
struct Run : rcu_head {
  Flavour flavour;
  unsigned capacity;
  std::atomic<unsigned> length{1};  // and kClosed
  std::atomic<unsigned> owners{2};  // the thread and the helper

  DeferredCall* calls() noexcept { return reinterpret_cast<DeferredCall*>(this + 1); }
};

constinit thread_local std::array<Run*, 2> own_runs{};  // by flavour
constinit thread_local bool has_forgotten_runs = false;
constinit pthread_key_t exit_key;

Run*& own_run(Flavour flavour) noexcept { return own_runs[static_cast<std::size_t>(flavour)]; }

void disown(Run* run) noexcept {
  if (run != nullptr && --run->owners == 0) std::free(run);
}

void make_calls(rcu_head* head) noexcept {
  Run* const run = static_cast<Run*>(head);
  const std::span calls(run->calls(), run->length & ~kClosed);
  for (std::size_t i = 0; i < calls.size(); ++i) {
    // Most arguments are blocks to free, which another core last used.
    if (i + kFetchedAhead < calls.size()) prefetch_to_write(calls[i + kFetchedAhead].argument);
    // As in liburcu, grace periods do not wait for a deferred function. One that reads says so.
    if (run->flavour == Flavour::qsbr) set_runs_deferred(true);
    calls[i].function(calls[i].argument);
  }
  host::note_release(run);
  disown(run);
}

[[gnu::constructor(102)]] void watch_threads() {
  if (pthread_key_create(&exit_key, [](void*) { forget_own_runs(); }) != 0)
    host::die("cannot register the thread-exit handler");
}

}  // namespace

bool append_to_run(Flavour flavour, DeferredCall call) noexcept {
  Run* const run = own_run(flavour);
  if (run == nullptr) return false;
  unsigned length = run->length.load(std::memory_order_relaxed);
  if (length >= run->capacity) return false;
  run->calls()[length] = call;
  host::note_release(run);
  return run->length.compare_exchange_strong(length, length + 1);  // pairs with the swap in close_run()
}

rcu_head* begin_run(Flavour flavour, DeferredCall call) noexcept {
  Run* const last = own_run(flavour);
  const unsigned capacity = last == nullptr ? 1 : std::min(2 * (last->length & ~kClosed), kLongestRun);
  void* const memory = std::malloc(sizeof(Run) + capacity * sizeof(DeferredCall));
  if (memory == nullptr) host::die("defer_rcu is out of memory");
  Run* const run = own_run(flavour) = new (memory) Run{{nullptr, make_calls}, flavour, capacity};
  run->calls()[0] = call;
  if (last == nullptr) pthread_setspecific(exit_key, &own_runs);
  disown(last);
  return run;
}

bool may_have_calls_queued(Flavour flavour) noexcept {
  Run* const run = own_run(flavour);
  if (run == nullptr) return has_forgotten_runs;
  if (run->owners != 1) return true;
  host::note_acquire(run);
  return false;
}

void forget_own_runs() noexcept {
  has_forgotten_runs = has_forgotten_runs || own_runs != decltype(own_runs){};
  for (Run*& run : own_runs) disown(std::exchange(run, nullptr));
}

void close_run(rcu_head* run) noexcept {
  static_cast<Run*>(run)->length.fetch_or(kClosed);
  host::note_acquire(run);
}

unsigned capacity_of_run(const rcu_head* run) noexcept { return static_cast<const Run*>(run)->capacity; }

}  // namespace gracetree::urcu
