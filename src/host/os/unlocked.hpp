// Address space that does not count against `ulimit -l`.
#pragma once

#include <cstddef>

namespace gracetree::host {

// Reserves private pages with no access, which are not locked even after mlockall(MCL_FUTURE). The caller
// unmaps them. Null, with errno set, if they cannot be had.
std::byte* reserve_unlocked(std::size_t bytes) noexcept;

}  // namespace gracetree::host
