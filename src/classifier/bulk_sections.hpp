// Read sections for bulk work that shares its cores, such as a load's search of the live table.
//
// A thread that loses its core inside a section holds every grace period until it runs again, and so delays
// the changes of every table. So this one asks for a short slice, and gives up the rest of each between two
// sections, before the kernel would take it. That keeps most of its share of the core. See
// journal/fair-queues.md.
#pragma once

#include <sched.h>

#include "gracetree/processor.hpp"
#include "host/os/threads.hpp"

namespace gracetree::classifier {

// For the calling thread. Each section should end within the 200 µs that are left of a slice.
class BulkSections {
 public:
  explicit BulkSections(Processor& processor) : processor_(processor) {}
  ~BulkSections() {
    if (earlier_) host::drop_long_slice(*earlier_);
  }
  BulkSections(const BulkSections&) = delete;
  BulkSections& operator=(const BulkSections&) = delete;

  [[nodiscard]] Guard enter() {
    if (Clock::now() >= yield_at_) {
      ::sched_yield();
      yield_at_ = Clock::now() + kRunTime;
    }
    return Guard(processor_);
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr std::chrono::microseconds kSlice{500};
  static constexpr std::chrono::microseconds kRunTime{300};

  Processor& processor_;
  const std::optional<host::Policy> earlier_ = host::request_long_slice(kSlice);
  Clock::time_point yield_at_;  // The first section too begins a slice.
};

}  // namespace gracetree::classifier
