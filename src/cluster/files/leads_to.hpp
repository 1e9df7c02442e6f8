// An open file still takes writes after it has been deleted or replaced, and no later start finds them.
#pragma once

#include <sys/stat.h>

#include "cluster/io/files.hpp"

namespace gracetree::cluster {

/// Whether `path` names that very file. Throws Error if that cannot be told.
inline bool leads_to(const fs::path& path, const File& file) {
  struct stat named {};
  struct stat held {};
  if (::fstat(file.fd(), &held) != 0) throw_errno("examine", path);
  if (::stat(path.c_str(), &named) == 0) return named.st_dev == held.st_dev && named.st_ino == held.st_ino;
  if (errno != ENOENT && errno != ENOTDIR) throw_errno("examine", path);
  return false;
}

}  // namespace gracetree::cluster
