// For work that must go on while malloc fails.
#pragma once

#include <new>

namespace gracetree::host {

// Runs `step`, and returns false if it ran out of memory.
template <class Step>
bool try_allocating(Step&& step) {
  try {
    step();
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
}

}  // namespace gracetree::host
