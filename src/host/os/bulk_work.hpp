// Keeps work that lasts for seconds, such as a table's build, from standing in front of threads that wake.
//
// A priority cannot do that. It counts only within one session or control group, and each agent and client
// may have its own. So bulk work leaves some cores alone, and every process that has the same cores leaves
// the same ones. The kernel wakes a thread on an idle core if there is one. See journal/bulk-work-yields.md.
#pragma once

#include "host/os/core_set.hpp"

namespace gracetree::host {

// Holds for the calling thread while it lasts, and for the workers that it starts meanwhile. It is only a
// wish, which the system may turn down.
class BulkWork {
 public:
  BulkWork() noexcept;
  ~BulkWork();
  BulkWork(const BulkWork&) = delete;
  BulkWork& operator=(const BulkWork&) = delete;

  // Whether the calling thread's workers must keep to its own cores.
  static bool confines_caller() noexcept;
  static void confine_caller(bool confined) noexcept;

 private:
  std::optional<CoreSet> before_;  // unless nothing was changed
  CoreSet during_;
};

}  // namespace gracetree::host
