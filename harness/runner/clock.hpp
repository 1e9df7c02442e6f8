// The clock that every process of a host shares, and ways to wait on it.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>

#include "host/os/os.hpp"

namespace gracetree::workload {

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;

inline constexpr Time kNever = Time::max();

// Sleeps while `word` holds `expected`, until `deadline` at the latest. It may return early. The word may be
// in memory shared between processes.
void wait_on(const std::atomic<std::uint32_t>& word, std::uint32_t expected, Time deadline = kNever);
void wake_all(const std::atomic<std::uint32_t>& word);

// Unlike std::this_thread::sleep_until, makes progress however many signals arrive.
void sleep_until(Time deadline);
// Asks the kernel to end this thread's sleeps on time instead of grouping them with others.
void use_exact_timers();

using host::thread_cpu_time;
inline void spin_hint() { host::relax(); }

}  // namespace gracetree::workload
