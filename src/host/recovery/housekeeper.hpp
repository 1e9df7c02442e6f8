// Each process's housekeeper: the backstop for writers that do not collect, and the adopter of the dead.
//
// One of them at a time holds Header::reaping and ticks; the rest sleep. The tick is fast while the
// housekeeper is the one running the frees, and slow while the writers run their own.
//
// Any number may exist. Past the first few hundred, each takes a place in the roster only while it works.
#pragma once

#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Housekeeper {
 public:
  // Publishes the count of the process's pending callbacks, which must not wait.
  Housekeeper(Tracker& tracker, std::function<std::uint64_t()> count_callbacks);
  ~Housekeeper();

  // Wakes a few of this process's housekeepers when others have left work undone.
  static void wake_if_needed(Tracker& tracker, Instant time) noexcept;
  // Wakes them all, and so this handle's if it has one.
  static void wake(Tracker& tracker) noexcept;

 private:
  class Shift;

  Tracker& tracker_;
  std::function<std::uint64_t()> count_callbacks_;
  std::atomic<bool> stopping_{false};
  OwnThread thread_;
};

}  // namespace gracetree::host
