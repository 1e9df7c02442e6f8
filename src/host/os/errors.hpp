// Giving up.
#pragma once

#include <string>

namespace gracetree::host {

// Throws Error.
[[noreturn]] void throw_errno(const std::string& what, int error);
// Async-signal-safe.
[[noreturn]] void die(const char* message) noexcept;

}  // namespace gracetree::host
