// The thread that holds the places of a process's reader ids.
//
// A place lasts as long as the thread that took it. An id outlasts any of the program's threads, and passes
// between them. So this thread makes and destroys the processors, and only the process's end counts as
// their death.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "host/os/service_thread.hpp"

namespace gracetree::dpdk {

// Never destroyed.
class Lender {
 public:
  explicit Lender(const host::ServiceCores& cores);

  // Runs the job on that thread, waits for it, and throws what it throws. One caller at a time.
  void run(std::function<void()> job);

 private:
  [[noreturn]] void serve();

  std::mutex mutex_;
  std::condition_variable posted_;
  std::packaged_task<void()> job_;
};

}  // namespace gracetree::dpdk
