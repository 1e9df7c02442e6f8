// Waiting for the frees that have been accepted so far. Housekeepers run them. It sweeps structures itself.
#pragma once

#include "host/free/closures.hpp"

namespace gracetree::host {

Status barrier(Tracker& tracker, Closures& closures, Duration limit) noexcept;

}  // namespace gracetree::host
