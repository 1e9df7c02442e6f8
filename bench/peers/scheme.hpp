// What the peers and controls have in common. Each is a Scheme, for the threads of one process:
//
//   Scheme(Setup)
//   void synchronize()                  waits for a grace period; the caller is not online
//   Scheme::Reader(Scheme&)             one a thread; it starts offline
//     online(), offline()               around a stretch of sections
//     enter(), leave()                  around one section; leave() is also its quiescent state
//   Scheme::Retirer(Scheme&)            one a thread, beside its Reader; it drains when destroyed
//     retire(Retired)                   called online
//     size_t collect()                  called offline; returns how many frees await another call
#pragma once

#include <chrono>
#include <functional>

#include "gracetree/types.hpp"

namespace gracetree::peers {

struct Retired {
  Ref block;
  Note note{};
};

struct Setup {
  unsigned max_threads = 0;
  std::function<void(const Retired&)> reclaim;
  // Called first on each thread that the scheme starts, to place it and to charge its CPU time.
  std::function<void()> on_thread_start = [] {};
};

// The pause between the passes of a reclaimer that does not spin. A sleep costs about half this in CPU time.
inline constexpr std::chrono::microseconds kPollInterval{50};

}  // namespace gracetree::peers
