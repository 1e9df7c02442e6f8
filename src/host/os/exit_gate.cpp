#include "host/os/exit_gate.hpp"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>
#include <tuple>
#include <utility>

#include "host/os/clock.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kPatience = 1s;
constexpr Duration kSlowAfter = 2s;

// Each side changes its own word and then reads the other's, so at least one sees the other.
constinit std::atomic<bool> closed{false};
constinit std::atomic<Instant> slow_from{Instant::max()};
constinit std::atomic<int> passes{0};
constinit thread_local int own_passes = 0;

void close_gate() noexcept {
  if (closed.exchange(true)) return;
  for (const Instant begin = now(); passes > own_passes && now() - begin < kPatience;)
    back_off(now() - begin, kPatience);
  slow_from = now() + kSlowAfter;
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

// The exiting thread may hold the lock of stderr.
void explain_slow_exit() noexcept {
  static constinit std::atomic<bool> explained{false};
  constexpr std::string_view kText =
      "gracetree: the exit has lasted 2 s while closures or frees are pending. They now run only for a "
      "barrier, so a destructor that waits for them must call barrier() or rcu_barrier()\n";
  if (exit_is_slow() && !explained.exchange(true))
    std::ignore = write(STDERR_FILENO, kText.data(), kText.size());
}

ExitPass::ExitPass() noexcept {
  ++own_passes;
  ++passes;
  valid_ = !closed;
}

ExitPass::~ExitPass() {
  --passes;
  --own_passes;
}

}  // namespace gracetree::host
