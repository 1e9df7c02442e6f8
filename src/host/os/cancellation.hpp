// No call of the library is a point at which pthread_cancel() takes effect.
#pragma once

#include <pthread.h>

namespace gracetree::host {

// For set-up code, which opens files and joins threads. Waits use system calls that cannot be cancelled.
class CancellationHeld {
 public:
  CancellationHeld() noexcept { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  ~CancellationHeld() { pthread_setcancelstate(before_, &before_); }
  CancellationHeld(const CancellationHeld&) = delete;
  CancellationHeld& operator=(const CancellationHeld&) = delete;

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace gracetree::host
