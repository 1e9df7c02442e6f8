#include "cluster/files/background.hpp"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>

#include "host/os/bulk_work.hpp"
#include "host/os/os.hpp"

namespace gracetree::cluster {
namespace {

// Longer than the ordinary slice, so that the agent's other threads take the core when they wake. Not much
// longer, since a thread that waits for the core may hold a lock of the kernel's.
constexpr std::chrono::milliseconds kSlice{5};

}  // namespace

void work_in_background(const Context& context) {
  host::request_long_slice(kSlice);
  const auto& own = context.member().housekeeping_cores;
  const auto& cores = own.empty() ? context.config.housekeeping_cores : own;
  if (cores.empty()) return;
  std::vector<cpu_set_t> set(std::ranges::max(cores) / CPU_SETSIZE + 1);
  const std::size_t bytes = set.size() * sizeof(cpu_set_t);
  for (const unsigned core : cores) CPU_SET_S(core, bytes, set.data());
  ::sched_setaffinity(0, bytes, set.data());
}

void give_way() {
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + 10);  // On Linux, for this thread only.
  host::request_long_slice(kSlice);
}

void serve_in_background(Context& context, StreamKind kind, Workers& workers, const char* thread_name,
                         std::function<void(MemberIndex, Stream&)> serve) {
  const auto start = [&context, &workers, thread_name, serve = std::move(serve)](
                         MemberIndex from, std::unique_ptr<Stream> stream) {
    workers.start(thread_name, [&context, serve, from, stream = std::move(stream)] {
      work_in_background(context);
      const host::BulkWork bulk;
      try {
        serve(from, *stream);
      } catch (const std::exception& error) {
        context.log.debug("stopped sending to {}: {}", context.directory().name_of(from), error.what());
      }
    });
  };
  context.transport.serve_streams(kind, start);
}

}  // namespace gracetree::cluster
