#include "host/segment/file.hpp"

#include <unistd.h>

#include "host/os/errors.hpp"

namespace gracetree::host {

void SegmentFile::reset(int descriptor) noexcept {
  if (checked() >= 0) close(descriptor_);
  descriptor_ = descriptor;
  id_.reset();
}

FileId SegmentFile::identify(const std::filesystem::path& path) {
  const struct stat status = examine(path);
  return id_.emplace(FileId{status.st_dev, status.st_ino});
}

int SegmentFile::checked() const noexcept {
  struct stat status {};
  const bool own = !id_ || (fstat(descriptor_, &status) == 0 && FileId{status.st_dev, status.st_ino} == *id_);
  return own ? descriptor_ : -1;
}

struct stat SegmentFile::examine(const std::filesystem::path& path) const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) throw_errno("cannot examine " + path.string(), errno);
  return status;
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

bool SegmentFile::in_use(const std::filesystem::path& path) const {
  struct flock lock = whole_file(F_WRLCK);
  if (fcntl(descriptor_, F_OFD_GETLK, &lock) != 0) throw_errno("cannot examine " + path.string(), errno);
  return lock.l_type != F_UNLCK;
}

}  // namespace gracetree::host
