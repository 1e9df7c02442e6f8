// Shows in a segment's own bytes that a handle is open, until the handle closes or its process ends in any
// way.
//
// Each handle holds one robust futex word, through a thread that only sleeps. The kernel marks the word when
// that thread ends. The ways in which it fails to mark a place (see roster.hpp) do not apply: the thread
// holds no other futex, never calls exec, and has its robust list in shared memory, which the OOM reaper
// leaves alone. So if nobody has a file open and a word is still held, the bytes were copied while the domain
// was in use.
//
// The mark is no proof of death for a reader, since the process's other threads may end a moment later.
#pragma once

#include <linux/futex.h>

#include <memory>
#include <span>

#include "host/os/clock.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::host {

class Sentinel {
 public:
  static bool is_held(std::uint32_t word) noexcept { return (word & FUTEX_TID_MASK) != 0; }

  // Returns once one of the words is held. Throws Error or std::system_error.
  Sentinel(std::span<Futex> words, const ServiceCores& cores);
  ~Sentinel();
  Sentinel(const Sentinel&) = delete;
  Sentinel& operator=(const Sentinel&) = delete;

 private:
  struct Unmap {
    void operator()(robust_list_head* list) const noexcept;
  };

  Futex* hold_one(std::span<Futex> words) noexcept;
  void release(Futex& word) noexcept;

  std::unique_ptr<robust_list_head, Unmap> list_;
  Futex closing_{0};
  OwnThread thread_;
};

}  // namespace gracetree::host
