// Segments by name: listing and removing their files.
#include <unistd.h>

#include <algorithm>

#include "host/os/cancellation.hpp"
#include "host/segment/upgrade.hpp"

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFilePrefix = "gracetree.";
constexpr int kOpenFlags = O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;

// Whether a failure to open a file says that it is gone, is no plain file, or is kept from this user.
bool out_of_reach(int error) {
  return error == ENOENT || error == ELOOP || error == ENXIO || error == EISDIR || error == EACCES ||
         error == EPERM;
}

bool is_another_users(const fs::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && status.st_uid != geteuid();
}

std::optional<SegmentInfo> describe(const fs::path& path) {
  SegmentFile file;
  file.reset(open(path.c_str(), O_RDONLY | kOpenFlags));
  if (file.get() < 0) {
    const int error = errno;
    // Any user can take a lease on a file of their own.
    if (out_of_reach(error) || (error == EWOULDBLOCK && is_another_users(path))) return std::nullopt;
    throw_errno("cannot open " + path.string(), error);
  }
  if (!file.shape(path)) return std::nullopt;
  return SegmentInfo{.name = Segment::name_of(path),
                     .resident_bytes = static_cast<std::uint64_t>(file.examine(path).st_blocks) * 512,
                     .in_use = file.in_use(path)};
}

// False if the path has come to name another file, or none. If not, no other remover changes that.
bool hold_name(const SegmentFile& file, const fs::path& path) {
  const struct flock lock = one_byte(kNameLock, F_WRLCK);
  for (const Instant begin = now(); fcntl(file.get(), F_OFD_SETLK, &lock) != 0;
       back_off(now() - begin, 10ms)) {
    if (errno != EAGAIN && errno != EACCES) throw_errno("cannot lock " + path.string(), errno);
    if (now() - begin > kLockPatience) {
      throw Error(
          "cannot remove " + path.string() +
          ": another process has it locked, perhaps one that is stopped; continue or end that process");
    }
  }
  return file.is_named(path);
}

bool remove_name(const fs::path& path) {
  remove_old_side_file(path);
  std::error_code error;
  const bool removed = fs::remove(path, error);
  if (error) throw_errno("cannot remove " + path.string(), error.value());
  return removed;
}

}  // namespace

fs::path Segment::path_of(std::string_view name, const fs::path& directory) {
  const auto allowed = [](unsigned char c) {
    return (c < 128 && std::isalnum(c) != 0) || c == '.' || c == '_' || c == '-';
  };
  if (name.empty() || name.size() > 200 || !std::ranges::all_of(name, allowed))
    throw Error("a domain's name is 1 to 200 letters, digits, '.', '_' and '-'");
  return directory / (std::string(kFilePrefix) + std::string(name));
}

std::string Segment::name_of(const fs::path& path) {
  return path.filename().string().substr(kFilePrefix.size());
}

// A role, a number, a dash, and eight digits of the cluster's id.
bool Segment::is_named_as_member(std::string_view domain) {
  const std::size_t number = domain.find_first_of("0123456789");
  const std::size_t dash = domain.find_first_not_of("0123456789", number);
  if (dash == std::string_view::npos || domain[dash] != '-') return false;
  const std::string_view role = domain.substr(0, number), id = domain.substr(dash + 1);
  return (role == "host" || role == "coordinator") && id.size() == 8 &&
         id.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

std::vector<SegmentInfo> Segment::list(const fs::path& directory) {
  const CancellationHeld held;
  std::vector<SegmentInfo> found;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator{};
       entry.increment(error)) {
    if (!entry->path().filename().string().starts_with(kFilePrefix)) continue;
    if (std::optional<SegmentInfo> info = describe(entry->path())) found.push_back(std::move(*info));
  }
  if (error) throw_errno("cannot list " + directory.string(), error.value());
  std::ranges::sort(found, {}, &SegmentInfo::name);
  return found;
}

bool Segment::remove(const fs::path& path) {
  const CancellationHeld held;
  plug_closed_streams();
  SegmentFile file;
  file.reset(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (file.get() >= 0) return hold_name(file, path) && remove_name(path);
  if (errno == ENOENT || errno == ENOTDIR) return false;
  if (!out_of_reach(errno)) throw_errno("cannot open " + path.string(), errno);
  return remove_name(path);
}

bool Segment::remove_if_abandoned(const fs::path& path) {
  const CancellationHeld held;
  plug_closed_streams();
  SegmentFile file;
  file.reset(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (file.get() < 0 && errno != ENOENT) throw_errno("cannot open " + path.string(), errno);
  return file.get() >= 0 && file.lock_alone(path) == F_UNLCK && hold_name(file, path) && remove_name(path);
}

}  // namespace gracetree::host
