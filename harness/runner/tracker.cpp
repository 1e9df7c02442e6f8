#include "harness/runner/tracker.hpp"

#include <fmt/format.h>

#include <deque>

#include "harness/runner/native_tracker.hpp"

namespace gracetree::workload {
namespace {

class GracetreeThread final : public InlinedThread<GracetreeThread, NativeThread> {
  using InlinedThread::InlinedThread;
};

std::deque<TrackerType>& trackers() {
  static std::deque<TrackerType> all = {{"gracetree",
                                         {.interrupts = true, .native = true, .frees_in_domain = true},
                                         NativeTracker<GracetreeThread>::make}};
  return all;
}

}  // namespace

TrackerRegistration::TrackerRegistration(TrackerType type) { trackers().push_back(std::move(type)); }

std::vector<std::string> tracker_names() {
  std::vector<std::string> names;
  for (const TrackerType& type : trackers()) names.push_back(type.name);
  std::ranges::sort(names);
  return names;
}

const TrackerType& find_tracker(std::string_view name) {
  const auto found = std::ranges::find(trackers(), name, &TrackerType::name);
  if (found == trackers().end()) {
    throw BadWorkload(fmt::format("--tracker must be one of: {}", fmt::join(tracker_names(), ", ")));
  }
  return *found;
}

}  // namespace gracetree::workload
