#pragma once

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

/// Waits for the lock on a file or folder, which is held until the result is destroyed. Unlike
/// File::try_lock, it also keeps out other threads of this process.
[[nodiscard]] inline File wait_for_lock(const fs::path& path) {
  File file(path, O_RDONLY);
  while (::flock(file.fd(), LOCK_EX) != 0) {
    if (errno != EINTR) throw_errno("lock", path);
  }
  return file;
}

}  // namespace gracetree::cluster
