// Who may change a table. A replacement in place needs only one of many lanes, and is one swap. Every other
// change needs the turn, which excludes the other turns and all the lanes. Both are robust mutexes, so a
// holder's death releases them. Readers use neither.
#pragma once

#include <chrono>

#include "classifier/layout.hpp"

namespace gracetree::classifier {

// Any number of processes may call this on zeroed or on prepared memory, and be killed in it.
void prepare_locks(TableLocks& locks);

// Holds a mutex for a scope, if it could be had.
class Held {
 public:
  explicit Held(TableLocks::Mutex& mutex) noexcept;
  // Waits until `progress` has stood still for `patience`.
  Held(TableLocks::Mutex& mutex, const std::atomic<std::uint64_t>& progress,
       std::chrono::nanoseconds patience) noexcept;
  ~Held();
  Held(const Held&) = delete;
  Held& operator=(const Held&) = delete;

  explicit operator bool() const { return mutex_ != nullptr; }

 private:
  pthread_mutex_t* mutex_ = nullptr;
};

class Turn {
 public:
  Turn(const Table& table, std::chrono::nanoseconds patience) noexcept;
  ~Turn();
  Turn(const Turn&) = delete;
  Turn& operator=(const Turn&) = delete;

  // False if a paused writer is in the way.
  explicit operator bool() const { return alone_; }

 private:
  TableHeader& header_;
  const Held held_;
  bool alone_ = false;
};

}  // namespace gracetree::classifier
