#include "cluster/files/removed_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <thread>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {
namespace {

constexpr off_t kStepBytes = 8 << 20;
constexpr int kRestPerStep = 2;

// The kernel grants this lease only on a file's sole open description.
bool has_other_opener(const File& file) {
  return ::fcntl(file.fd(), F_SETLEASE, F_WRLCK) != 0 || ::fcntl(file.fd(), F_SETLEASE, F_UNLCK) != 0;
}

}  // namespace

RemovedFile::RemovedFile(const fs::path& path) {
  try {
    if (struct stat status{}; ::stat(path.c_str(), &status) == 0 && status.st_size > 2 * kStepBytes)
      file_.emplace(path, O_WRONLY | O_NOFOLLOW);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the file is freed at once
  }
}

void RemovedFile::free_in_steps(std::initializer_list<fs::path> folders) const {
  struct stat status {};
  if (!file_ || ::fstat(file_->fd(), &status) != 0 || status.st_nlink != 0) return;
  // Otherwise a power loss could bring a name back, for a file that is cut short.
  for (const fs::path& folder : folders) sync_directory(folder);
  if (has_other_opener(*file_)) return;
  for (off_t size = status.st_size - kStepBytes; size > 0; size -= kStepBytes) {
    const auto began = std::chrono::steady_clock::now();
    file_->truncate(static_cast<std::uint64_t>(size));
    std::this_thread::sleep_for(kRestPerStep * (std::chrono::steady_clock::now() - began));
  }
}

}  // namespace gracetree::cluster
