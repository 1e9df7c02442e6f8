// Giving up.
#pragma once

#include <string>

namespace gracetree::host {

// Throws Error.
[[noreturn]] void throw_errno(const std::string& what, int error);
// Writes a line to standard error, unless that stays full. Async-signal-safe, as is die().
void write_last_words(const char* message) noexcept;
[[noreturn]] void die(const char* message) noexcept;
[[noreturn]] inline void die_as_forked_child() noexcept {
  die("a child that is forked in a deleter, handler or callback must end or call exec, and not return");
}

}  // namespace gracetree::host
