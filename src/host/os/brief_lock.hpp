// A lock for a few instructions that one thread runs nearly always. It takes one locked instruction where a
// mutex takes two, since unlocking wakes nobody: a waiter spins and then naps.
#pragma once

#include "host/os/atomics.hpp"
#include "host/os/clock.hpp"
#include "host/os/race_detector.hpp"

namespace gracetree::host {

class BriefLock {
 public:
  void lock() noexcept {
    if (held_.exchange(true, kAcquire)) [[unlikely]]
      wait();
    note_acquire(this);
  }
  void unlock() noexcept {
    note_release(this);
    held_.store(false, kRelease);  // pairs with the next holder's exchange
  }

 private:
  static constexpr Duration kSpin = 2us;

  [[gnu::noinline]] void wait() noexcept {
    for (const Instant begin = now(); held_.load(kRelaxed) || held_.exchange(true, kAcquire);) {
      const Duration waited = now() - begin;
      waited < kSpin ? relax() : back_off(waited, Duration::max());
    }
  }

  std::atomic<bool> held_{false};
};

}  // namespace gracetree::host
