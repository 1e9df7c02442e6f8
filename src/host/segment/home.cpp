#include "host/segment/home.hpp"

#include "host/os/errors.hpp"
#include "host/segment/file.hpp"
#include "host/segment/sentinel.hpp"

namespace gracetree::host {
namespace {

FileId id_of(const struct stat& status) { return {status.st_dev, status.st_ino}; }

}  // namespace

bool Home::is_locked(const std::filesystem::path& directory, FileId home, off_t byte) {
  SegmentFile opened;
  opened.reset(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (opened.get() < 0) throw_errno("cannot open " + directory.string(), errno);
  if (id_of(opened.examine(directory)) != home) throw Error(directory.string() + " has been replaced");
  struct flock lock = one_byte(byte, F_WRLCK);
  if (fcntl(opened.get(), F_OFD_GETLK, &lock) != 0)
    throw_errno("cannot examine " + directory.string(), errno);
  return lock.l_type != F_UNLCK;
}

void Home::settle(const std::filesystem::path& directory) noexcept {
  struct stat status {};
  const bool found = stat(directory.c_str(), &status) == 0;
  directory_ = id_of(status);
  proof_ = found ? Proof::possible : Proof::none;
}

bool Home::lock(const std::filesystem::path& directory, const DomainId& id, Sentinel& holder) const noexcept {
  const auto kept = holder.keep(directory, directory_);
  struct flock lock = one_byte(identity_lock_offset(id), F_RDLCK);
  return kept && holder.control(*kept, F_OFD_SETLK, lock);
}

}  // namespace gracetree::host
