// The process's default domain, behind <gracetree/rcu.hpp>.
//
// A program may hold several copies of this library, as when two plugins each link it. Every copy sends these
// calls to the one that was loaded first, so that the process has one default domain.
#pragma once

#include <cstddef>
#include <functional>

#include "gracetree/processor.hpp"

namespace gracetree::compat {

constexpr std::size_t kQueuedBytes = 64;  // what a pending deleter itself takes
constexpr std::chrono::seconds kLongestHold{1};

// Copies of different releases share this, so a change needs a new note type in one_copy.cpp.
struct DefaultDomain {
  void (*open_region)() noexcept;
  void (*close_region)() noexcept;
  void (*schedule)(std::function<void()>&& deleter, std::size_t bytes);
  void (*synchronize)() noexcept;
  void (*barrier)() noexcept;

  // For liburcu's interface.
  Processor& (*processor)() noexcept;  // the calling thread's
  void (*set_busy)(bool busy) noexcept;
  void (*show_callbacks)(std::uint64_t (*count)() noexcept);  // in the domain's status
  const Options& (*options)();
};

// This copy's.
extern "C" [[gnu::visibility("hidden")]] const DefaultDomain gracetree_own_default_domain;

// The first copy's.
[[gnu::visibility("hidden")]] const DefaultDomain& default_domain() noexcept;

}  // namespace gracetree::compat
