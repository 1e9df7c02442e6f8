// Time, and the ways to wait. None of them is a cancellation point.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

namespace gracetree::host {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;
using Futex = std::atomic<std::uint32_t>;

// How far this process's time namespace sets its clock ahead of the machine's.
inline constinit std::atomic<Duration> clock_offset{};
// False, with errno set, if it cannot be read. Throws std::bad_alloc.
bool learn_clock_offset();

// The machine's clock, since instants in a segment are compared between processes.
inline Instant now() noexcept {
  return std::chrono::steady_clock::now() - clock_offset.load(std::memory_order_relaxed);
}

// Sleeps while the futex holds `seen`, for at most `limit`. May return early.
void futex_wait(Futex& futex, std::uint32_t seen, Duration limit) noexcept;
// Changes the futex and wakes up to `count` sleepers, in any process. Returns how many it woke.
int futex_signal(Futex& futex, int count, std::uint32_t channels = ~0U) noexcept;
// Sleeps as futex_wait() does, but only a signal on one of the 32 channels that are named wakes it.
void futex_wait_until(Futex& futex, std::uint32_t seen, Instant deadline, std::uint32_t channels) noexcept;
inline constexpr int kEveryone = 0x7fffffff;
// Wakes up to `count` sleepers on those channels, and leaves the futex as it is. A thread that is about to
// sleep misses this.
void futex_wake(Futex& futex, std::uint32_t channels, int count = kEveryone) noexcept;

// May return early.
void nap(Duration length) noexcept;
// Never returns early, and is no cancellation point. The standard one gains the timer's slack at each signal,
// and so may never end in a storm.
void sleep_for(Duration length) noexcept;
// Sleeps for an eighth of the time already waited, within bounds, so that a wait costs little CPU and
// ends soon after its cause without anybody having to wake it.
void back_off(Duration waited, Duration remaining) noexcept;
// Raises the upper bound for the calling thread, whose waits are background work.
void back_off_patiently() noexcept;

inline void relax() noexcept {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

Duration tick_period() noexcept;
Duration thread_cpu_time() noexcept;

}  // namespace gracetree::host
