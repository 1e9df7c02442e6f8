// Giving up.
#pragma once

#include <string>

namespace gracetree::host {

// Throws Error.
[[noreturn]] void throw_errno(const std::string& what, int error);
// Writes a line to standard error, unless that stays full. Async-signal-safe, as is die().
void write_last_words(const char* message) noexcept;
[[noreturn]] void die(const char* message) noexcept;

}  // namespace gracetree::host
