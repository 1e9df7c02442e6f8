#include "cluster/store/etcd/writer_watch.hpp"

#include <fcntl.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>

namespace gracetree::cluster::etcd {
namespace {

/// The kernel gives no lease on such a file.
bool is_open_for_writing(const fs::path& path) {
  const File file(path, O_RDONLY);
  // A writer that comes now would otherwise end this process by SIGIO. SIGURG is ignored by default.
  if (::fcntl(file.fd(), F_SETSIG, SIGURG) != 0) throw_errno("examine", path);
  if (::fcntl(file.fd(), F_SETLEASE, F_RDLCK) != 0) return errno == EAGAIN;
  ::fcntl(file.fd(), F_SETLEASE, F_UNLCK);
  return false;
}

}  // namespace

WriterWatch::~WriterWatch() {
  if (fd_ >= 0) ::close(fd_);
}

// The kernel merges two like events in a row. With the file watched as well as its folder, there are none.
bool WriterWatch::follow(const fs::path& newest) {
  if (fd_ < 0) fd_ = ::inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
  if (fd_ < 0) throw_errno("make an inotify instance for", newest);
  read();
  if (newest == file_) return false;
  const auto watch = [this](const fs::path& path, std::uint32_t events) {
    const int added = ::inotify_add_watch(fd_, path.c_str(), events);
    if (added < 0) throw_errno("add an inotify watch for", path);
    return added;
  };
  folder_watch_ = watch(newest.parent_path(), IN_MOVED_TO | IN_CLOSE_WRITE);
  ::inotify_rm_watch(fd_, std::exchange(file_watch_, watch(newest, IN_CLOSE_WRITE)));
  file_ = newest;
  return true;
}

bool WriterWatch::was_only_etcd(const fs::path& newest) {
  if (newest != file_ || is_open_for_writing(newest)) return false;
  read();
  return !has_missed_events_ && closes_[newest.filename()] <= 1;
}

void WriterWatch::end() {
  if (fd_ < 0) return;
  for (int* each : {&folder_watch_, &file_watch_}) ::inotify_rm_watch(fd_, std::exchange(*each, -1));
  read();
  file_.clear();
  closes_.clear();
  has_missed_events_ = false;
}

void WriterWatch::read() {
  alignas(inotify_event) std::array<char, 4096> buffer{};
  for (ssize_t bytes = 0; (bytes = ::read(fd_, buffer.data(), buffer.size())) > 0;) {
    for (const char* at = buffer.data(); at < buffer.data() + bytes;) {
      const auto* event = reinterpret_cast<const inotify_event*>(at);
      at += sizeof *event + event->len;
      has_missed_events_ |= (event->mask & IN_Q_OVERFLOW) != 0;
      if (event->len == 0) continue;
      // etcd renames a new file into place, closes it, and opens it again.
      if ((event->mask & IN_MOVED_TO) != 0) closes_ = {{event->name, -1}};
      if ((event->mask & IN_CLOSE_WRITE) != 0) ++closes_[event->name];
    }
  }
}

}  // namespace gracetree::cluster::etcd
