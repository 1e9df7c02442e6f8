// Read-only views of a domain.
#pragma once

#include "host/segment/tracker.hpp"

namespace gracetree::host {

Counters read_counters(const Tracker& tracker);
Snapshot take_snapshot(const Tracker& tracker);
std::vector<ProcessorInfo> list_readers(const Tracker& tracker);

}  // namespace gracetree::host
