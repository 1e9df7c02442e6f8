// What /proc shows of other threads, in any pid namespace.
#pragma once

#include <optional>
#include <vector>

#include "gracetree/report.hpp"
#include "host/os/threads.hpp"

namespace gracetree::host {

// A thread as it knows itself.
struct ThreadName {
  std::uint64_t id_space;  // see own_id_space()
  ThreadId id;

  auto operator<=>(const ThreadName&) const = default;
};

struct ThreadView {
  std::optional<ThreadId> id;  // in the caller's pid namespace, if the thread can be seen from there
  ThreadState state = ThreadState::unknown;
};

// Takes about 10 ms if any of them is runnable, and about 100 ms at most: the rest have an unknown state.
std::vector<ThreadView> look_up_threads(const std::vector<ThreadName>& threads, std::uint64_t own_space);

}  // namespace gracetree::host
