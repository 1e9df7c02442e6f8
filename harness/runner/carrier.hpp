// A thread that carries many processors, so that a small machine has the whole tree in sections at once.
//
// In each sweep every busy processor looks up its packets, and holds the answers. Then each in turn checks
// them again and passes a safe point. A stalled processor keeps its section open while the others carry on.
#pragma once

#include <deque>

#include "harness/runner/reader.hpp"

namespace gracetree::workload {

// Follows the launcher's orders until the run ends.
void drive_together(const Board& board, std::deque<Reader>& readers);

// `count` registrations that share `tracked`, for a tracker that knows only threads. It is in a section while
// any of them is, so such a tracker has that many times fewer readers to watch.
std::vector<std::unique_ptr<TrackedThread>> share_registration(std::unique_ptr<TrackedThread> tracked,
                                                               std::size_t count);

}  // namespace gracetree::workload
