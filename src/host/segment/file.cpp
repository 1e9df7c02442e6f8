#include "host/segment/file.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <utility>

#include "host/os/clock.hpp"
#include "host/os/errors.hpp"

namespace gracetree::host {
namespace {

std::string cannot_reach(std::size_t length) {
  return "cannot make a segment of " + std::to_string(length) + " bytes";
}

void require_reach(std::size_t length) {
  if (length > file_size_limit())
    throw Error(cannot_reach(length) + ": raise `ulimit -f`, or lower heap_bytes and max_processors");
}

}  // namespace

bool is_soon_alone(const std::function<bool()>& is_alone) {
  for (const Instant deadline = now() + 2s; !is_alone(); sleep_for(1ms)) {
    if (now() > deadline) return false;
  }
  return true;
}

std::size_t file_size_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0) throw_errno("cannot read the limit on file sizes", errno);
  return limit.rlim_cur;
}

void SegmentFile::reset(int descriptor) noexcept {
  if (checked() >= 0) close(descriptor_);
  descriptor_ = descriptor;
  id_.reset();
}

FileId SegmentFile::identify(const std::filesystem::path& path) {
  const struct stat status = examine(path);
  return id_.emplace(FileId{status.st_dev, status.st_ino});
}

void SegmentFile::renumber(int lowest) noexcept {
  if (descriptor_ >= lowest) return;
  if (const int higher = fcntl(descriptor_, F_DUPFD_CLOEXEC, lowest); higher >= 0)
    close(std::exchange(descriptor_, higher));
}

int SegmentFile::checked() const noexcept {
  struct stat status {};
  const bool own = !id_ || (fstat(descriptor_, &status) == 0 && FileId{status.st_dev, status.st_ino} == *id_);
  return own ? descriptor_ : -1;
}

// The program may close the descriptor at any time, and its number may pass to another segment. So the answer
// counts only if the number was this file's both before and after.
std::optional<bool> SegmentFile::is_locked(off_t offset) const noexcept {
  struct flock lock = one_byte(offset, F_WRLCK);
  if (fcntl(checked(), F_OFD_GETLK, &lock) != 0 || checked() < 0) return std::nullopt;
  return lock.l_type != F_UNLCK;
}

bool SegmentFile::link_as(const std::filesystem::path& path) const {
  const std::string unnamed = "/proc/thread-self/fd/" + std::to_string(descriptor_);
  return linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

struct stat SegmentFile::examine(const std::filesystem::path& path) const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) throw_errno("cannot examine " + path.string(), errno);
  return status;
}

bool SegmentFile::is_named(const std::filesystem::path& path) const {
  const struct stat held = examine(path);
  struct stat named {};
  if (lstat(path.c_str(), &named) == 0) return named.st_dev == held.st_dev && named.st_ino == held.st_ino;
  if (errno != ENOENT) throw_errno("cannot examine " + path.string(), errno);
  return false;
}

std::optional<Shape> SegmentFile::shape(const std::filesystem::path& path) const {
  if (!S_ISREG(examine(path).st_mode)) return std::nullopt;
  Shape shape{};
  const ssize_t bytes = TEMP_FAILURE_RETRY(pread(descriptor_, &shape, sizeof shape, 0));
  if (bytes < 0) throw_errno("cannot read " + path.string(), errno);
  return bytes == sizeof shape && shape.magic == kSegmentMagic ? std::optional(shape) : std::nullopt;
}

short SegmentFile::lock_alone(const std::filesystem::path& path) const {
  for (;;) {
    struct flock lock = whole_file(F_WRLCK);
    if (fcntl(descriptor_, F_OFD_SETLK, &lock) == 0) return F_UNLCK;
    if ((errno != EAGAIN && errno != EACCES) || fcntl(descriptor_, F_OFD_GETLK, &lock) != 0)
      throw_errno("cannot lock " + path.string(), errno);
    if (lock.l_type != F_UNLCK) return lock.l_type;
  }
}

// On an overlay, a process that has closed its descriptors keeps only the roster's lock.
bool SegmentFile::in_use(const std::filesystem::path& path, Users users) const {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_len = kNameLock};
  if (fcntl(descriptor_, F_OFD_GETLK, &lock) != 0) throw_errno("cannot examine " + path.string(), errno);
  return users == Users::any ? lock.l_type != F_UNLCK : lock.l_type == F_RDLCK;
}

void SegmentFile::resize(std::size_t length) const {
  require_reach(length);
  if (ftruncate(descriptor_, static_cast<off_t>(length)) != 0) throw_errno(cannot_reach(length), errno);
}

// The hole comes first: on a full file system it gives back the page that the write may need.
void SegmentFile::lengthen(std::size_t hole, std::size_t length) const {
  require_reach(length);
  const auto last = static_cast<off_t>(length - 1);
  const bool emptied =
      TEMP_FAILURE_RETRY(fallocate(descriptor_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                   static_cast<off_t>(hole), last - static_cast<off_t>(hole))) == 0;
  if ((!emptied && errno != EOPNOTSUPP) || TEMP_FAILURE_RETRY(pwrite(descriptor_, "", 1, last)) != 1)
    throw_errno(cannot_reach(length), errno);
}

bool SegmentFile::has_hole(const std::filesystem::path& path, std::size_t before) const {
  const off_t hole = lseek(descriptor_, 0, SEEK_HOLE);
  if (hole < 0) throw_errno("cannot examine " + path.string(), errno);
  return static_cast<std::size_t>(hole) < before;
}

}  // namespace gracetree::host
