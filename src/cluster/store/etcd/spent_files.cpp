#include "cluster/store/etcd/spent_files.hpp"

#include <fcntl.h>

#include <algorithm>

#include "cluster/io/bytes.hpp"
#include "cluster/store/etcd/wal.hpp"

namespace gracetree::cluster::etcd {
namespace {

bool is_locked(const fs::path& path) {
  struct flock lock {};
  lock.l_type = F_RDLCK;
  if (::fcntl(File(path, O_RDONLY).fd(), F_OFD_GETLK, &lock) != 0) throw_errno("examine", path);
  return lock.l_type != F_UNLCK;
}

/// Gives the room back at once, though the file is held open.
void remove_log(const fs::path& path, const File& file) {
  fs::remove(path);
  sync_directory(path.parent_path());  // A power loss must leave neither a gap nor an empty file.
  file.truncate(0);
}

void free_trailing_zeros(const fs::path& path) {
  constexpr std::uint64_t kBlock = 1 << 20;
  const File file(path, O_RDWR);
  const std::uint64_t size = file.size();
  const std::string zeros(kBlock, '\0');
  std::uint64_t end = size;
  while (end >= kBlock && file.read_at(end - kBlock, kBlock) == zeros) end -= kBlock;
  if (end < size && ::fallocate(file.fd(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                static_cast<off_t>(end), static_cast<off_t>(size - end)) != 0)
    throw_errno("free room in", path);
}

}  // namespace

std::vector<fs::path> find_released_logs(const fs::path& data_directory) try {
  const auto files = wal_files(data_directory);
  if (files.size() < 2) return {};
  const auto first_needed = std::ranges::find_if(files, is_locked);
  if (first_needed == files.end()) return {};
  return {files.begin(), first_needed};
} catch (const std::runtime_error&) {
  return {};  // etcd may have deleted one meanwhile.
}

std::vector<File> remove_released_logs(const std::vector<fs::path>& released) {
  std::vector<File> removed;
  for (const auto& path : released) {
    struct flock lock {};
    lock.l_type = F_WRLCK;
    File file(path, O_WRONLY);
    if (::fcntl(file.fd(), F_OFD_SETLK, &lock) != 0) break;  // etcd is deleting it.
    remove_log(path, file);
    removed.push_back(std::move(file));
  }
  return removed;
}

void remove_spent_files(const fs::path& data_directory) try {
  for (const auto& path : Wal(data_directory).spent_files()) remove_log(path, File(path, O_WRONLY));
  // Room that was set aside for the log, and databases that were partly received or partly shrunk.
  for (const auto& folder : {data_directory / "member/wal", data_directory / "member/snap"}) {
    for (const auto& name : list_directory(folder)) {
      if (name.find("tmp") != std::string::npos) fs::remove(folder / name);
    }
  }
} catch (const Malformed&) {
  // Disk::inspect() reports the damage.
}

void give_back_unused_room(const fs::path& data_directory) try {
  const auto folder = data_directory / "member/wal";
  for (const auto& name : list_directory(folder)) free_trailing_zeros(folder / name);
} catch (const std::runtime_error&) {
  // Disk::require_space() says so if the room is missed.
}

}  // namespace gracetree::cluster::etcd
