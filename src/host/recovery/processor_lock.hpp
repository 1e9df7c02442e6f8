// A lock in a domain's memory that a processor holds, and that its death releases. Zeroed memory is unlocked.
//
// A robust mutex that threads contend for will not do: see turnstile.hpp. This lock holds its processor's
// Life::token(), and the roster says whether that life has ended. No life comes twice, so a swap from a dead
// holder's token cannot come late.
#pragma once

#include "gracetree/processor.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::host {

class ProcessorLock {
 public:
  // False if a live processor has it, even this one. What a dead holder left is the caller's to find.
  bool try_lock(const Processor& processor) noexcept;
  void unlock() noexcept { word_.store(0); }

 private:
  Word word_;
};

}  // namespace gracetree::host
