#include "classifier/threads.hpp"

#include <sched.h>

#include <array>

#include "host/os/cancellation.hpp"
#include "host/os/service_thread.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::classifier {

CoreList housekeeping_cores(const Domain& domain) {
  return host::cores_not_left(host::Attachment::of(domain).tracker.segment.service_cores());
}

unsigned threads_for(unsigned wanted, std::uint64_t useful, const CoreList& cores) {
  if (wanted == 0) wanted = static_cast<unsigned>(cores.size());
  std::array<cpu_set_t, 8> own;  // Linux supports up to 8,192
  if (wanted == 0 && sched_getaffinity(0, sizeof own, own.data()) == 0)
    wanted = static_cast<unsigned>(CPU_COUNT_S(sizeof own, own.data()));
  return static_cast<unsigned>(std::max<std::uint64_t>(std::min<std::uint64_t>(wanted, useful), 1));
}

Worker::Worker(const CoreList& cores, std::function<void()> body)
    : thread_(host::start_worker(cores, std::move(body))) {}

Worker::~Worker() {
  const host::CancellationHeld held;
  if (thread_.joinable()) thread_.join();
}

}  // namespace gracetree::classifier
