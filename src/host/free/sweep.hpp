// Freeing the blocks of structures whose root has been freed.
//
// A sweep is not claimed. Each block goes in one swap from a live state that was read before the span was
// seen to be the structure's, and the record to be current. So any number of threads may sweep at once, and
// be paused or killed anywhere.
//
// A sweep never takes a block from a single free. Every writer that could reach the structure has left its
// section by the time that the root is freed, so each single free is then in a dead writer's intent, in a
// queue or claimed. It only moves on in that order, which is the order in which the sweep looks. The sweep
// frees nothing until all three are over, and leaves drafts for a later pass.
#pragma once

#include <functional>

#include "host/segment/tracker.hpp"

namespace gracetree::host {

// Sweeps every structure that can be swept now. Asks `go_on` before each span. True if it finished any.
bool sweep_structures(Tracker& tracker, const std::function<bool()>& go_on) noexcept;

inline bool sweep_structures(Tracker& tracker) noexcept {
  return sweep_structures(tracker, [] { return true; });
}

}  // namespace gracetree::host
