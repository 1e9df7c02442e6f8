#include "host/recovery/process_lock.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace gracetree::host {
namespace {

struct flock byte_of(ProcessToken token, short type) {
  return one_byte(kFirstProcessLock + static_cast<off_t>(token), type);
}

}  // namespace

ProcessLock::ProcessLock(const Segment& segment)
    : segment_(segment), token_(ProcessToken{segment.tracking.header->processes.fetch_add(1) + 1}) {
  if (segment.anonymous()) {  // which no other process can open
    token_ = ProcessToken::unprovable;
    return;
  }
  const std::string path = "/proc/thread-self/fd/" + std::to_string(segment.descriptor());
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const struct flock lock = byte_of(token_, F_RDLCK);
  struct statfs system {};
  const bool held = file >= 0 && fstatfs(file, &system) == 0 && fcntl(file, F_OFD_SETLK, &lock) == 0 &&
                    (mapping_ = mmap(nullptr, 1, PROT_NONE, MAP_SHARED, file, 0)) != MAP_FAILED;
  const int error = errno;
  if (file >= 0) close(file);
  if (!held) throw_errno("cannot lock the segment for this process", error);
  madvise(mapping_, 1, MADV_DONTFORK);  // if this fails, a child only puts the proof off
  // An overlay maps the file beneath it, but locks its own.
  if (system.f_type == OVERLAYFS_SUPER_MAGIC || locked(token_) != true) token_ = ProcessToken::unprovable;
}

ProcessLock::~ProcessLock() {
  if (mapping_ != nullptr && segment_.usable()) munmap(mapping_, 1);
}

bool ProcessLock::has_ended(ProcessToken other) const noexcept {
  return other != token_ && other != ProcessToken::unprovable && token_ != ProcessToken::unprovable &&
         locked(other) == false && locked(token_) == true;
}

// The program may close the descriptor at any time, and its number may pass to another segment. So the answer
// counts only if the number was this segment's both before and after.
std::optional<bool> ProcessLock::locked(ProcessToken token) const noexcept {
  struct flock lock = byte_of(token, F_WRLCK);
  if (fcntl(segment_.descriptor(), F_OFD_GETLK, &lock) != 0 || segment_.descriptor() < 0) return std::nullopt;
  return lock.l_type != F_UNLCK;
}

}  // namespace gracetree::host
