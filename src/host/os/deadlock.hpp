// Tells when only the library's threads can make the program go on.
#pragma once

#include <sys/types.h>

namespace gracetree::host {

// Whether `first` and all of the program's other threads were, at one moment, in futex waits with no time
// limit. False if /proc does not tell.
bool program_is_deadlocked(pid_t first) noexcept;

}  // namespace gracetree::host
