// Where a folder really is, whatever path the mounts of a container give it.
#pragma once

#include <cstdint>
#include <filesystem>

namespace gracetree::cluster {

struct FolderPlace {
  std::uint64_t device = 0;
  std::uint64_t path_hash = 0;  ///< Of the path within that file system. Zero if the kernel does not tell.
  std::uint64_t root = 0;       ///< Names the root directory of the process that looked.

  /// Throws Error if a call fails.
  static FolderPlace of(const std::filesystem::path& folder);

  /// For two folders that were seen at one path: whether this one can have taken the other's place. If not,
  /// the other may still be there for its own agent.
  [[nodiscard]] bool can_replace(const FolderPlace& earlier) const;
};

}  // namespace gracetree::cluster
