// The cause that a replica gives for a record of a part that it does not hold. The writer is told that the
// outcome is unknown, which writers of every release understand.
#pragma once

#include <cstdint>

namespace gracetree::cluster {

inline constexpr std::uint32_t kUnknownCause = 0xFFFF'FF15;

}  // namespace gracetree::cluster
