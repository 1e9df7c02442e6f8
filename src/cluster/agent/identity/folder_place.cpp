#include "cluster/agent/identity/folder_place.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <xxhash.h>

#include <bit>
#include <fstream>
#include <sstream>

#include "cluster/agent/identity/folder.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

constexpr const char* kMounts = "/proc/thread-self/mountinfo";

struct statx examine(const fs::path& path) {
  struct statx status {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID | STATX_BTIME | STATX_INO, &status) != 0)
    throw_errno("examine", path);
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

struct Mount {
  std::string path;   ///< Of the folder, within the file system. Empty if the kernel does not tell.
  std::string upper;  ///< Where an overlay keeps what is written to it.
};

Mount mount_of(const fs::path& folder, const struct statx& status) {
  std::ifstream lines(kMounts);
  for (std::string line; (status.stx_mask & STATX_MNT_ID) != 0 && std::getline(lines, line);) {
    std::uint64_t id = 0;
    std::string skipped;
    std::string source;
    std::string mount_point;
    std::istringstream(line) >> id >> skipped >> skipped >> source >> mount_point;
    if (id != status.stx_mnt_id) continue;
    const auto upper = std::min(line.find(",upperdir="), line.size());
    return {(source / escaped(folder).lexically_relative(mount_point) / "").lexically_normal(),
            line.substr(upper, line.find(',', upper + 1) - upper)};
  }
  return {};
}

std::uint64_t hash_of(std::string_view text) {
  return text.empty() ? 0 : XXH3_64bits(text.data(), text.size());
}

fs::path in_sysfs(std::uint64_t device) {
  return fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
}

std::uint64_t disk_of(std::uint64_t device) {
  const auto entry = in_sysfs(device);
  std::uint64_t disk = 0;
  std::ifstream(entry / (fs::exists(entry / "partition") ? "../diskseq" : "diskseq")) >> disk;
  return disk;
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
  return {makedev(status.stx_dev_major, status.stx_dev_minor), hash_of(mount_of(folder, status).path),
          hash_of(inode_of("/"))};
}

// The mount namespace shows nothing: a service gets a new one at each start, and the kernel reuses their
// numbers.
bool FolderPlace::is_same(const FolderPlace& earlier) const {
  if (device != earlier.device) return false;
  return path_hash == 0 || earlier.path_hash == 0 ? root == earlier.root : path_hash == earlier.path_hash;
}

// A file system with no disk of its own, such as an overlay or a btrfs subvolume, is named by its id, which a
// snapshot does not share. An overlay's folders may change their inodes, and XFS's id is its device number.
FolderBirth FolderBirth::of(const fs::path& folder) {
  const auto status = examine(folder);
  struct statfs system {};
  if (::statfs(folder.c_str(), &system) != 0) throw_errno("examine", folder);
  const std::uint64_t device = makedev(status.stx_dev_major, status.stx_dev_minor);
  if ((status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0) return {device};
  const auto mount = mount_of(fs::canonical(folder), status);
  const bool has_disk = status.stx_dev_major != 0;
  return {device, has_disk ? disk_of(device) : 0,
          hash_of(fmt::format("{} {} {}.{} {} {}", system.f_type,
                              has_disk ? status.stx_ino : std::bit_cast<std::uint64_t>(system.f_fsid),
                              status.stx_btime.tv_sec, status.stx_btime.tv_nsec, mount.path, mount.upper))};
}

bool FolderBirth::is_remount_of(const FolderBirth& earlier) const {
  if (mark == 0 || mark != earlier.mark) return false;
  if (major(earlier.device) == 0) return true;
  if (disk == 0 || earlier.disk == 0) return false;
  const auto successor = disk_of(earlier.device);
  return successor != 0 ? successor != earlier.disk : !fs::exists(in_sysfs(earlier.device));
}

}  // namespace gracetree::cluster
