// Proof that a process has ended, which holds in any pid namespace and however many mutexes it had.
//
// Each process that opens a domain takes a token and locks that byte of the segment's file. The lock belongs
// to an open file that nothing refers to but one mapping, which fork() does not copy. So the kernel drops it
// when, and only when, the address space goes, at an exit, a kill or an exec; closing descriptors cannot drop
// it. A copy of the file has no locks, so all the processes that a copy names have ended.
//
// An overlay maps the file beneath it, but locks its own. There two descriptors keep the lock instead: an
// ordinary one, which goes only when every thread has, and one in a thread's private table, which the program
// cannot close.
#pragma once

#include "host/os/own_thread.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {

// No process has token 0, which a migration leaves in every place.
enum class ProcessToken : std::uint64_t { unprovable = ~std::uint64_t{0} };

class ProcessLock {
 public:
  // Throws Error if it runs out of descriptors or memory.
  explicit ProcessLock(const Segment& segment);
  ~ProcessLock();
  ProcessLock(const ProcessLock&) = delete;
  ProcessLock& operator=(const ProcessLock&) = delete;

  // `unprovable` where nothing keeps the lock.
  ProcessToken token() const noexcept { return token_; }
  // True only with proof. Wakes nobody.
  bool has_ended(ProcessToken other) const noexcept;

 private:
  bool keep_in_thread() noexcept;
  // Nothing if the call fails.
  std::optional<bool> locked(ProcessToken token) const noexcept;

  const Segment& segment_;
  ProcessToken token_;
  void* mapping_ = nullptr;
  SegmentFile file_;  // these three only on an overlay
  Futex closing_{0};
  OwnThread keeper_;
};

}  // namespace gracetree::host
