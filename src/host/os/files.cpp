#include "host/os/files.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>

#include "host/os/cancellation.hpp"

namespace gracetree::host {

std::optional<std::string> read_small_file(const std::string& path) {
  const CancellationHeld held;
  std::string text(4096, '\0');
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return std::nullopt;
  const ssize_t bytes = TEMP_FAILURE_RETRY(read(file, text.data(), text.size()));
  const int error = errno;
  close(file);
  errno = error;
  if (bytes < 0) return std::nullopt;
  text.resize(static_cast<std::size_t>(bytes));
  return text;
}

void plug_closed_streams() noexcept {
  for (int plug = 0; plug >= 0 && plug <= STDERR_FILENO;) {
    plug = open("/", O_PATH | O_CLOEXEC);
    if (plug > STDERR_FILENO) close(plug);
  }
}

}  // namespace gracetree::host
