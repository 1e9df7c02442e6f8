// Waiting for the frees that have been accepted so far. It only watches; housekeepers do the work.
#pragma once

#include "host/free/closures.hpp"

namespace gracetree::host {

Status barrier(Tracker& tracker, Closures& closures, Duration limit) noexcept;

}  // namespace gracetree::host
