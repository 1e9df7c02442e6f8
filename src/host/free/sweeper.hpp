// A process's thread for the heap's slow work: sweeping structures, and giving empty spans' memory back.
// It is apart from the housekeeper, so that freeing a large table delays no other free.
#pragma once

#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Sweeper {
 public:
  explicit Sweeper(Tracker& tracker);
  ~Sweeper();

  // Only the sweeper that looked last has a timer. Another is woken if that one is overdue, or a structure
  // waits.
  void wake_if_needed(Instant time);

 private:
  struct SpanNote {
    std::uint32_t last_in_use = 0;  // a block that was in use
    std::optional<Instant> empty_since;
  };

  void run();
  bool renew_lease();
  void give_back_memory();

  Tracker& tracker_;
  std::vector<SpanNote> notes_;  // by span
  Instant next_look_{};
  Futex stopping_{0};
  Futex call_{0};
  OwnThread thread_;
};

}  // namespace gracetree::host
