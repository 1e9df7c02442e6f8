// A thread that is one processor.
#pragma once

#include "harness/runner/reader.hpp"

namespace gracetree::workload {

// Follows the launcher's orders until the run ends.
void drive_alone(const Board& board, Reader& reader);

}  // namespace gracetree::workload
