#include "host/os/exit_gate.hpp"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

#include "host/os/clock.hpp"
#include "host/os/exit_watch.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kPatience = 1s;

// Each side changes its own word and then reads the other's, so at least one sees the other.
constinit std::atomic<bool> closed{false};
constinit std::atomic<Instant> slow_from{Instant::max()};
constinit std::atomic<int> passes{0};
constinit thread_local int own_passes = 0;

// Never destroyed, since the watch is used until the process has ended.
constinit union Lasting {
  std::optional<ExitWatch> watch;

  constexpr Lasting() : watch() {}
  Lasting(const Lasting&) = delete;
  Lasting& operator=(const Lasting&) = delete;
  ~Lasting() {}  // NOLINT(modernize-use-equals-default)
} lasting;
constinit std::atomic<bool> watch_in_use{false};

void close_gate() noexcept {
  if (closed.exchange(true)) return;
  for (const Instant begin = now(); passes > own_passes && now() - begin < kPatience;)
    back_off(now() - begin, kPatience);
  while (watch_in_use.exchange(true)) sleep_for(1ms);
  lasting.watch.emplace();
  watch_in_use = false;
  slow_from = now() + kExitIsSlowAfter;
}

void open_gate() noexcept {
  slow_from = Instant::max();
  closed = false;
}

// exit() destroys its thread's thread_local objects before any static one.
struct Sentinel {
  Sentinel() = default;
  Sentinel(const Sentinel&) = delete;
  Sentinel& operator=(const Sentinel&) = delete;
  ~Sentinel() { close_gate(); }
};

[[gnu::constructor]] void begin_process() noexcept {
  pthread_atfork(nullptr, nullptr, [] {
    open_gate();
    passes = own_passes;
    watch_in_use = false;
  });
  watch_first_thread();
}

}  // namespace

void watch_first_thread() noexcept {
  static constinit thread_local bool asked = false;
  if (std::exchange(asked, true)) return;
  // Keys' destructors run only if the thread ends and the process goes on.
  pthread_key_t goes_on{};
  if (gettid() != getpid() || pthread_key_create(&goes_on, [](void*) { open_gate(); }) != 0 ||
      pthread_setspecific(goes_on, &closed) != 0)
    return;
  thread_local const Sentinel sentinel;
}

void watch_exit() noexcept {
  static constinit std::atomic<bool> watched{false};
  if (!watched.exchange(true) && std::atexit(close_gate) != 0) watched = false;
}

bool exit_has_begun() noexcept { return closed; }
bool exit_is_slow() noexcept { return closed && now() > slow_from.load(); }

ExitPass::ExitPass() noexcept {
  ++own_passes;
  ++passes;
  valid_ = !closed;
}

// One at a time, since the first may end the deadlock.
bool ExitPass::ends_deadlock(bool children_are_blocked) const noexcept {
  if (slow_from.load() == Instant::max() || passes != own_passes || watch_in_use.exchange(true)) return false;
  const bool stuck = lasting.watch && lasting.watch->is_stuck(children_are_blocked);
  watch_in_use = false;
  return stuck;
}

ExitPass::~ExitPass() {
  --passes;
  --own_passes;
}

}  // namespace gracetree::host
