// Like std::thread, but it also starts if `ulimit -l` has no room for its stack after mlockall(MCL_FUTURE).
// The stack then has the usual size, since the program's code may run on it, and is not locked.
#pragma once

#include <pthread.h>

#include <functional>
#include <optional>

namespace gracetree::host {

class UnlockedStack;

class OwnThread {
 public:
  OwnThread() = default;
  // Throws std::system_error.
  explicit OwnThread(std::function<void()> body);
  OwnThread(OwnThread&& other) noexcept;
  // Neither this nor the destructor may find the thread joinable.
  OwnThread& operator=(OwnThread&& other) noexcept;
  ~OwnThread();

  bool joinable() const noexcept { return handle_.has_value(); }
  // These need a thread that is joinable.
  pthread_t native_handle() const noexcept;
  void join();
  void detach() noexcept;
  // Leaves the thread to the caller, to join or detach. An unlocked stack then stays mapped for good.
  pthread_t release() noexcept;

 private:
  std::optional<pthread_t> handle_;
  UnlockedStack* stack_ = nullptr;  // owned. Null if the stack is the C library's
};

}  // namespace gracetree::host
