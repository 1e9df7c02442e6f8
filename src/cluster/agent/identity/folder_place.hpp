// Where a folder really is, whatever path the mounts of a container give it.
#pragma once

#include <cstdint>
#include <filesystem>

namespace gracetree::cluster {

struct FolderPlace {
  std::uint64_t device = 0;
  std::uint64_t path_hash = 0;  ///< Of the path within that file system. Zero if the kernel does not tell.
  std::uint64_t root = 0;       ///< Names the root directory of the process that looked.

  /// Where the absolute path leads without following a link, whether or not a folder is there. Throws Error
  /// if a call fails.
  static FolderPlace of(const std::filesystem::path& folder);

  /// For two looks at one path. If the places differ, the earlier folder may still be there for its own
  /// agent.
  [[nodiscard]] bool is_same(const FolderPlace& earlier) const;
};

/// Knows a folder again after its file system has been mounted anew, under another device number.
struct FolderBirth {
  std::uint64_t device = 0;
  /// The kernel's number for the disk that had `device`, which it never reuses in a boot. Zero if unknown.
  std::uint64_t disk = 0;
  /// A hash of what outlasts a mount, and is not shared by a copy of the files. Zero if the file system keeps
  /// no birth times.
  std::uint64_t mark = 0;

  /// Throws Error if a call fails.
  static FolderBirth of(const std::filesystem::path& folder);

  /// A copy of a whole disk has the same mark, so the earlier disk must also be gone from this machine.
  [[nodiscard]] bool is_remount_of(const FolderBirth& earlier) const;
};

}  // namespace gracetree::cluster
