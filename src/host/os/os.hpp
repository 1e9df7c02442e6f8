// What the tracker asks of Linux: the time, futexes, threads and their states.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "gracetree/report.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::host {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
using Instant = std::chrono::steady_clock::time_point;
using Futex = std::atomic<std::uint32_t>;

// How far this process's time namespace sets its clock ahead of the machine's.
inline constinit std::atomic<Duration> clock_offset{};
void learn_clock_offset();

// The machine's clock, since instants in a segment are compared between processes.
inline Instant now() noexcept {
  return std::chrono::steady_clock::now() - clock_offset.load(std::memory_order_relaxed);
}

// Sleeps while the futex holds `seen`, for at most `limit`. May return early.
void futex_wait(Futex& futex, std::uint32_t seen, Duration limit) noexcept;
// Changes the futex and wakes up to `count` sleepers, in any process. Returns how many it woke.
int futex_signal(Futex& futex, int count) noexcept;
inline constexpr int kEveryone = 0x7fffffff;

// Sleeps for an eighth of the time already waited, within bounds, so that a wait costs little CPU and
// ends soon after its cause without anybody having to wake it.
void back_off(Duration waited, Duration remaining) noexcept;

inline void relax() noexcept {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

Duration tick_period() noexcept;
Duration thread_cpu_time() noexcept;
struct ThreadId {
  int process;
  int thread;
};
using BootId = std::array<char, 40>;
BootId boot_id();
// Names the calling process's pid namespace. 0 if it is unknown.
std::uint64_t own_id_space() noexcept;
// True only if the kernel has no such thread. Wakes nobody.
bool thread_is_gone(ThreadId id) noexcept;
// Takes about 10 ms if any of them is runnable.
std::vector<ThreadState> thread_states(const std::vector<ThreadId>& threads);
std::vector<unsigned> allowed_cores();
// The system's cores, with those that share a cache or a memory node next to each other.
const std::vector<unsigned>& cores_in_topology_order();

// How a thread is scheduled. A slice of 0 is the usual one.
struct Policy {
  bool batch = false;
  Duration slice{};
};
// Gives the calling thread SCHED_BATCH with this slice, and returns what it had. Does nothing if it has both
// already, or a policy other than that and the ordinary one.
std::optional<Policy> request_long_slice(Duration slice) noexcept;
// Does nothing unless the thread has SCHED_BATCH.
void drop_long_slice(Policy earlier = {}) noexcept;

// Keeps files that are opened later off the numbers of closed standard streams, where any output would
// overwrite them. Reading or writing those streams still fails.
void plug_closed_streams() noexcept;

[[noreturn]] void throw_errno(const std::string& what, int error);
[[noreturn]] void die(const char* message) noexcept;

}  // namespace gracetree::host
