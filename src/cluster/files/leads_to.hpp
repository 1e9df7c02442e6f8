// An open file still takes writes after it has been deleted or replaced, and no later start finds them.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

/// Whether `path` names that very file. Throws Error if that cannot be told.
///
/// It must not ask for the file's times, as stat() does. Since Linux 6.13 that makes the next write record a
/// new time, and the next flush may then write the inode too. See journal/what-slowed-0-7.md.
inline bool leads_to(const fs::path& path, const File& file) {
  struct statx named {};
  struct statx held {};
  if (::statx(file.fd(), "", AT_EMPTY_PATH, STATX_INO, &held) != 0) throw_errno("examine", path);
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_INO, &named) == 0) {
    return named.stx_dev_major == held.stx_dev_major && named.stx_dev_minor == held.stx_dev_minor &&
           named.stx_ino == held.stx_ino;
  }
  if (errno != ENOENT && errno != ENOTDIR) throw_errno("examine", path);
  return false;
}

}  // namespace gracetree::cluster
