#include "cluster/agent/identity/folder_place.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <fstream>
#include <sstream>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

constexpr const char* kMounts = "/proc/thread-self/mountinfo";

struct statx examine(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &status) != 0) throw_errno("examine", path);
  return status;
}

/// As the kernel spells a path in its list of mounts.
fs::path escaped(const fs::path& path) {
  std::string text;
  for (const char each : path.string()) {
    const bool is_special = std::string_view(" \t\n\\").find(each) != std::string_view::npos;
    text += is_special ? fmt::format("\\{:03o}", int{each}) : std::string(1, each);
  }
  return text;
}

std::uint64_t hash_path_in_mount(const fs::path& folder, std::uint64_t mount) {
  std::ifstream lines(kMounts);
  for (std::string line; std::getline(lines, line);) {
    std::uint64_t id = 0;
    std::string skipped;
    std::string source;
    std::string mount_point;
    std::istringstream(line) >> id >> skipped >> skipped >> source >> mount_point;
    if (id != mount) continue;
    const std::string path =
        (source / escaped(folder).lexically_relative(mount_point) / "").lexically_normal();
    return XXH3_64bits(path.data(), path.size());
  }
  return 0;
}

}  // namespace

FolderPlace FolderPlace::of(const fs::path& folder) {
  fs::path reached;
  for (const fs::path& part : folder) {
    std::error_code hidden;
    if (!fs::is_directory(fs::symlink_status(reached / part, hidden))) break;
    reached /= part;
  }
  const auto status = examine(reached);
  const std::string root = inode_of("/");
  const bool has_mount = (status.stx_mask & STATX_MNT_ID) != 0;
  return {makedev(status.stx_dev_major, status.stx_dev_minor),
          has_mount ? hash_path_in_mount(folder, status.stx_mnt_id) : 0,
          XXH3_64bits(root.data(), root.size())};
}

// The mount namespace shows nothing: a service gets a new one at each start, and the kernel reuses their
// numbers.
bool FolderPlace::is_same(const FolderPlace& earlier) const {
  if (device != earlier.device) return false;
  return path_hash == 0 || earlier.path_hash == 0 ? root == earlier.root : path_hash == earlier.path_hash;
}

}  // namespace gracetree::cluster
