// The process's default domain, behind <gracetree/rcu.hpp>.
//
// A program may hold several copies of this library, as when two plugins each link it. Every copy sends these
// calls to the one that was loaded first, so that the process has one default domain.
#pragma once

#include <cstddef>
#include <functional>

#include "gracetree/rcu.hpp"

namespace gracetree::compat {

constexpr std::size_t kQueuedBytes = 64;  // what a pending deleter itself takes
constexpr std::chrono::seconds kLongestHold{1};

// What liburcu's helpers show to the default domain.
struct Helpers {
  std::uint64_t (*pending)() noexcept;  // for its status
  void (*finish)() noexcept;            // once the program's last thread has ended
};

// Copies of different releases share this, so a change needs a new note type in one_copy.cpp.
struct DefaultDomain {
  void (*open_region)() noexcept;
  void (*close_region)() noexcept;
  void (*schedule)(std::function<void()>&& deleter, std::size_t bytes);
  void (*synchronize)() noexcept;
  void (*barrier)() noexcept;

  // For liburcu's interface. Each is about the calling thread.
  ThreadRegions& (*regions)() noexcept;
  // From now on the regions may be opened anywhere, also in a signal handler.
  void (*prepare_for_handlers)() noexcept;
  void (*set_mode)(Mode mode) noexcept;
  void (*quiescent)() noexcept;
  void (*become_helper)() noexcept;
  void (*show_helpers)(const Helpers& helpers);
  const Options& (*options)();
};

// This copy's.
extern "C" [[gnu::visibility("hidden")]] const DefaultDomain gracetree_own_default_domain;

// These three are for a process whose first copy is this one.
[[gnu::visibility("hidden")]] void schedule_own(std::function<void()>&& deleter, std::size_t bytes,
                                                const void* object);
struct ThreadState;
[[gnu::visibility("hidden")]] ThreadState& own_thread_state() noexcept;
// Changes the thread's mode with signals unblocked, and `shown` with it, which is busy only while the thread
// may read. If it gives false, the caller must use `set_mode`.
[[gnu::visibility("hidden")]] bool try_setting_mode(ThreadState& thread, Mode mode, Mode& shown) noexcept;

// The first copy's.
[[gnu::visibility("hidden")]] const DefaultDomain& default_domain() noexcept;

}  // namespace gracetree::compat
