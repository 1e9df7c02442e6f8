#include "host/recovery/process_lock.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <future>

namespace gracetree::host {
namespace {

off_t offset_of(ProcessToken token) { return kFirstProcessLock + static_cast<off_t>(token); }

}  // namespace

ProcessLock::ProcessLock(const Segment& segment)
    : segment_(segment), token_(ProcessToken{segment.tracking.header->processes.fetch_add(1) + 1}) {
  if (segment.anonymous()) {  // which no other process can open
    token_ = ProcessToken::unprovable;
    return;
  }
  const std::string path = "/proc/thread-self/fd/" + std::to_string(segment.descriptor());
  file_.reset(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const int file = file_.get();
  const struct flock lock = one_byte(offset_of(token_), F_RDLCK);
  struct statfs system {};
  if (file < 0 || fstatfs(file, &system) != 0 || fcntl(file, F_OFD_SETLK, &lock) != 0)
    throw_errno("cannot lock the segment for this process", errno);
  if (system.f_type == OVERLAYFS_SUPER_MAGIC) {
    file_.identify(path);
    if (!keep_in_thread()) token_ = ProcessToken::unprovable;
    return;
  }
  mapping_ = mmap(nullptr, 1, PROT_NONE, MAP_SHARED, file, 0);
  if (mapping_ == MAP_FAILED) throw_errno("cannot lock the segment for this process", errno);
  file_.reset(-1);
  madvise(mapping_, 1, MADV_DONTFORK);  // if this fails, a child only puts the proof off
  if (locked(token_) != true) token_ = ProcessToken::unprovable;
}

ProcessLock::~ProcessLock() {
  if (mapping_ != nullptr && segment_.usable()) munmap(mapping_, 1);
  if (!keeper_.joinable()) return;
  futex_signal(closing_, kEveryone);
  keeper_.join();
}

bool ProcessLock::keep_in_thread() noexcept try {
  const auto kept = std::make_shared<std::promise<bool>>();
  std::future<bool> result = kept->get_future();
  keeper_ = start_service("gracetree-lock", segment_.service_cores(), [this, kept] {
    const auto file = static_cast<unsigned>(file_.get());
    const bool alone =
        close_range(file + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0 && close_range(0, file - 1, 0) == 0;
    kept->set_value(alone);
    while (alone && closing_ == 0) futex_wait(closing_, 0, 24h);
  });
  return result.get();
} catch (const std::exception&) {
  return false;
}

bool ProcessLock::has_ended(ProcessToken other) const noexcept {
  return other != token_ && other != ProcessToken::unprovable && token_ != ProcessToken::unprovable &&
         locked(other) == false && locked(token_) == true;
}

std::optional<bool> ProcessLock::locked(ProcessToken token) const noexcept {
  return segment_.is_locked(offset_of(token));
}

}  // namespace gracetree::host
