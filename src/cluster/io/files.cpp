#include "cluster/io/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <system_error>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

void throw_errno(std::string_view action, const fs::path& subject) {
  const auto cause = std::generic_category().message(errno);
  throw Error(fmt::format("cannot {} {}: {}", action, subject.string(), cause));
}

File::File(fs::path path, int flags, mode_t mode)
    : path_(std::move(path)), fd_(::open(path_.c_str(), flags | O_CLOEXEC, mode)) {
  if (fd_ < 0) throw_errno("open", path_);
}

File::~File() {
  if (fd_ >= 0) ::close(fd_);
}

File File::in_memory() {
  File file;
  file.path_ = "a file in memory";
  file.fd_ = ::memfd_create("gracetree-file", MFD_CLOEXEC);
  if (file.fd_ < 0) throw_errno("create", file.path_);
  return file;
}

std::uint64_t File::size() const {
  struct stat status {};
  if (::fstat(fd_, &status) != 0) throw_errno("examine", path_);
  return static_cast<std::uint64_t>(status.st_size);
}

std::string File::read_at(std::uint64_t offset, std::size_t bytes) const {
  std::string out(bytes, '\0');
  std::size_t done = 0;
  while (done < bytes) {
    const auto got = ::pread(fd_, out.data() + done, bytes - done, static_cast<off_t>(offset + done));
    if (got == 0) break;
    if (got < 0 && errno != EINTR) throw_errno("read", path_);
    if (got > 0) done += static_cast<std::size_t>(got);
  }
  out.resize(done);
  return out;
}

std::string File::read(std::size_t bytes) const {
  std::string out(bytes, '\0');
  ssize_t got = 0;
  while ((got = ::read(fd_, out.data(), bytes)) < 0) {
    if (errno != EINTR) throw_errno("read", path_);
  }
  out.resize(static_cast<std::size_t>(got));
  return out;
}

void File::write_at(std::uint64_t offset, std::string_view bytes) const {
  for (std::size_t done = 0; done < bytes.size();) {
    const auto put =
        ::pwrite(fd_, bytes.data() + done, bytes.size() - done, static_cast<off_t>(offset + done));
    if (put < 0 && errno != EINTR) throw_errno("write", path_);
    if (put > 0) done += static_cast<std::size_t>(put);
  }
}

void File::truncate(std::uint64_t size) const {
  if (::ftruncate(fd_, static_cast<off_t>(size)) != 0) throw_errno("resize", path_);
}

void File::sync() const {
  if (::fsync(fd_) != 0) throw_errno("flush", path_);
}

void File::sync_data() const {
  if (::fdatasync(fd_) != 0) throw_errno("flush", path_);
}

void File::write_behind() const {
  if (::sync_file_range(fd_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0)
    throw_errno("flush", path_);
}

void File::write_out(std::uint64_t offset, std::uint64_t bytes) const {
  if (::sync_file_range(fd_, static_cast<off_t>(offset), static_cast<off_t>(bytes),
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER) != 0)
    throw_errno("flush", path_);
}

bool File::try_lock() const {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  if (::fcntl(fd_, F_SETLK, &lock) == 0) return true;
  if (errno != EAGAIN && errno != EACCES) throw_errno("lock", path_);
  return false;
}

std::optional<pid_t> File::lock_holder() const {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  if (::fcntl(fd_, F_GETLK, &lock) != 0) throw_errno("examine the lock on", path_);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return lock.l_pid;
}

// /proc/self is the first thread, which shows no descriptors once it has ended.
std::string short_path_in(const File& folder, std::string_view name) {
  return fmt::format("/proc/thread-self/fd/{}/{}", folder.fd(), name);
}

std::string read_file(const fs::path& path) {
  const File file(path, O_RDONLY);
  return file.read_at(0, file.size());
}

void replace_file(const fs::path& path, std::string_view contents, mode_t mode) {
  const fs::path draft = path.string() + ".new";
  remove_file(draft);  // One that was left may have wider permissions.
  const File file(draft, O_WRONLY | O_CREAT | O_TRUNC, mode);
  file.write_at(0, contents);
  file.sync();
  rename_durably(draft, path);
}

void rename_durably(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) != 0) throw_errno("create", to);
  sync_directory(fs::absolute(to).parent_path());
}

void link_durably(const fs::path& from, const fs::path& to) {
  const fs::path draft = to.string() + ".new";
  remove_file(draft);
  if (::link(from.c_str(), draft.c_str()) != 0) throw_errno("create", draft);
  rename_durably(draft, to);
  remove_file(draft);  // A rename does nothing if both names are of one file already.
}

void remove_file(const fs::path& path) {
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) throw_errno("remove", path);
}

void remove_if_empty(const fs::path& directory) { ::rmdir(directory.c_str()); }

std::vector<std::string> list_directory(const fs::path& path) {
  std::vector<std::string> names;
  std::error_code error;
  fs::directory_iterator each(path, error);
  if (error == std::errc::no_such_file_or_directory) return names;
  for (; !error && each != fs::directory_iterator(); each.increment(error))
    names.push_back(each->path().filename());
  if (error) throw Error(fmt::format("cannot list {}: {}", path.string(), error.message()));
  std::ranges::sort(names);
  return names;
}

void make_directory(const fs::path& path) {
  fs::path so_far;
  for (const auto& part : fs::absolute(path)) {
    const fs::path parent = so_far;
    so_far /= part;
    struct stat status {};
    if (::stat(so_far.c_str(), &status) == 0) {
      if (!S_ISDIR(status.st_mode)) throw Error(fmt::format("{} is not a directory", so_far.string()));
      continue;
    }
    if (errno != ENOENT) throw_errno("examine", so_far);
    if (::mkdir(so_far.c_str(), 0700) != 0 && errno != EEXIST) throw_errno("create", so_far);
    try {
      sync_directory(parent);
    } catch (const Error&) {
      ::rmdir(so_far.c_str());  // Otherwise the next call would take the directory for a durable one.
      throw;
    }
  }
}

void make_private_directory(const fs::path& path) {
  make_directory(path);
  struct stat name {};
  struct stat folder {};
  if (::lstat(path.c_str(), &name) != 0 || ::stat(path.c_str(), &folder) != 0) throw_errno("examine", path);
  const auto owner = name.st_uid != 0 && name.st_uid != ::geteuid() ? name.st_uid : folder.st_uid;
  if (owner != ::geteuid()) {
    throw Error(
        fmt::format("{} belongs to user {}, and this is user {}; run this as that user, or change its owner",
                    path.string(), owner, ::geteuid()));
  }
  if ((folder.st_mode & (S_IRWXG | S_IRWXO)) != 0 && ::chmod(path.c_str(), folder.st_mode & S_IRWXU) != 0)
    throw_errno("set the permissions of", path);
}

void sync_directory(const fs::path& path) { File(path, O_RDONLY | O_DIRECTORY).sync(); }

void raise_open_file_limit() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

std::uint64_t random_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>(1)(device);
}

}  // namespace gracetree::cluster
