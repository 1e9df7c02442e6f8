// Keeps a process's stall detector off the cores where real-time readers poll, while it has any other. With
// no core idle, the kernel would leave it behind such a reader for up to a second at each wakeup.
#pragma once

#include "host/read/cores.hpp"

namespace gracetree::host {

class Shelter {
 public:
  // `allowed` is from Segment::service_cores().
  Shelter(const Cores& cores, const std::vector<unsigned>& allowed) : cores_(cores), allowed_(allowed) {}

  // For a real-time reader, several times a second. `core` is its rank.
  void mark(unsigned core, Instant time) noexcept;

  // For the stall detector's thread, which also moves at each patrol, for the readers of other processes.
  void enter() noexcept;
  void move() noexcept;
  void leave() noexcept { thread_ = 0; }

 private:
  const Cores& cores_;
  const std::vector<unsigned>& allowed_;
  std::atomic<pid_t> thread_{0};
  std::atomic<bool> narrowed_{false};
};

}  // namespace gracetree::host
