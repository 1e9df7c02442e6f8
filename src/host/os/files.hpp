// Descriptors, and the kernel's small text files.
#pragma once

#include <optional>
#include <string>

namespace gracetree::host {

// The first 4 KiB of the file. Nothing, with errno set, if it cannot be read.
std::optional<std::string> read_small_file(const std::string& path);

// Keeps files that are opened later off the numbers of closed standard streams, where any output would
// overwrite them. Reading or writing those streams still fails.
void plug_closed_streams() noexcept;

}  // namespace gracetree::host
