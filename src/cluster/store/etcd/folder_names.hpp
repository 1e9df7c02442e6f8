// The names in a coordinator's `etcd/`. Any other name there is the operator's.
#pragma once

#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {

/// A member's folder is named by this many hexadecimal digits.
inline constexpr std::size_t kFolderNameDigits = 16;
/// Goes before the name of a folder that is left to the operator.
inline constexpr const char* kSetAsidePrefix = "damaged-";

/// Without those that are set aside.
inline std::vector<fs::path> member_folders(const fs::path& home) {
  std::vector<fs::path> found;
  for (const std::string& name : list_directory(home)) {
    if (name.size() == kFolderNameDigits && name.find_first_not_of("0123456789abcdef") == std::string::npos &&
        fs::is_directory(home / name))
      found.push_back(home / name);
  }
  return found;
}

}  // namespace gracetree::cluster::etcd
