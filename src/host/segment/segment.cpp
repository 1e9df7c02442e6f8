#include "host/segment/segment.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "host/segment/upgrade.hpp"

namespace gracetree::host {
namespace {

constexpr std::string_view kFilePrefix = "gracetree.";
constexpr std::size_t kPageBytes = 65536;  // a multiple of every architecture's page
constexpr std::uint64_t kMaxHeapBytes = std::uint64_t{1} << 39;
constexpr std::size_t kReadyQueues = 16;  // committed at once, so that freeing needs no more memory
constexpr auto kUpgradePoll = 50ms;
constexpr int kMadviseCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 does not declare

constexpr std::size_t divide_up(std::size_t value, std::size_t unit) { return (value + unit - 1) / unit; }
constexpr std::size_t round_up(std::size_t value, std::size_t unit) { return divide_up(value, unit) * unit; }

void require(bool holds, const char* message) {
  if (!holds) throw Error(message);
}

Shape shape_for(const Options& options) {
  require(options.max_processors >= 1 && options.max_processors <= kMaxProcessors,
          "max_processors must be from 1 to 65,536");
  require(options.fanout >= 2 && options.fanout <= 32, "fanout must be from 2 to 32");
  require(options.heap_bytes >= 1 && options.heap_bytes <= kMaxHeapBytes,
          "heap_bytes must be from 1 to 512 GiB");
  require(options.retired_limit >= 1, "retired_limit must not be 0");
  return {.magic = kSegmentMagic,
          .version = kSegmentVersion,
          .retired_limit = options.retired_limit,
          .spans = static_cast<std::uint32_t>(divide_up(options.heap_bytes, kSpanBytes)),
          .processors = options.max_processors,
          .cores = static_cast<std::uint32_t>(cores_in_topology_order().size()),
          .fanout = options.fanout,
          .boot = boot_id()};
}

std::size_t actors_in(const Shape& shape) { return std::size_t{shape.processors} + kServiceActors; }

struct flock whole_file(short type) {
  return {.l_type = type, .l_whence = SEEK_SET};
}

bool unlinked(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 && status.st_nlink == 0;
}

}  // namespace

std::filesystem::path Segment::path_of(std::string_view name, const std::filesystem::path& directory) {
  const auto allowed = [](unsigned char c) {
    return (c < 128 && std::isalnum(c) != 0) || c == '.' || c == '_' || c == '-';
  };
  require(!name.empty() && name.size() <= 200 && std::all_of(name.begin(), name.end(), allowed),
          "a domain's name is 1 to 200 letters, digits, '.', '_' and '-'");
  return directory / (std::string(kFilePrefix) + std::string(name));
}

std::vector<SegmentInfo> Segment::list(const std::filesystem::path& directory) {
  std::vector<SegmentInfo> found;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string file_name = entry.path().filename();
    if (!file_name.starts_with(kFilePrefix)) continue;
    File file;
    file.reset(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    struct stat status {};
    Shape shape{};
    struct flock lock = whole_file(F_WRLCK);
    if (pread(file.get(), &shape, sizeof shape, 0) != sizeof shape || shape.magic != kSegmentMagic) continue;
    if (fstat(file.get(), &status) != 0 || fcntl(file.get(), F_OFD_GETLK, &lock) != 0) continue;
    found.push_back({.name = file_name.substr(kFilePrefix.size()),
                     .resident_bytes = static_cast<std::uint64_t>(status.st_blocks) * 512,
                     .in_use = lock.l_type != F_UNLCK});
  }
  std::sort(found.begin(), found.end(), [](const auto& a, const auto& b) { return a.name < b.name; });
  return found;
}

bool Segment::remove_if_abandoned(const std::filesystem::path& path) {
  plug_closed_streams();
  File file;
  file.reset(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (file.get() < 0 && errno != ENOENT) throw_errno("cannot open " + path.string(), errno);
  const struct flock lock = whole_file(F_WRLCK);
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0 && !unlinked(file.get()) && std::filesystem::remove(path);
}

Segment::Segment(const std::filesystem::path& path, const Options& options)
    : usable_(reserve(kPageBytes, PROT_READ | PROT_WRITE)) {
  if (madvise(usable_.get(), kPageBytes, MADV_WIPEONFORK) != 0)
    throw_errno("cannot guard against fork", errno);
  *static_cast<bool*>(usable_.get()) = true;
  plug_closed_streams();
  learn_clock_offset();
  while (path.empty() || !open_existing(path, options)) {
    if (create(path, options)) break;
  }
  struct stat status {};
  if (fstat(file_.get(), &status) != 0) throw_errno("cannot examine the segment", errno);
  file_id_ = {status.st_dev, status.st_ino};
}

bool Segment::open_existing(const std::filesystem::path& path, const Options& options) {
  file_.reset(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (file_.get() < 0) {
    if (errno != ENOENT) throw_errno("cannot open " + path.string(), errno);
    if (!options.create) throw Error("there is no domain at " + path.string());
    return false;
  }
  struct stat status {};
  if (fstat(file_.get(), &status) != 0) throw_errno("cannot examine " + path.string(), errno);
  const bool shared = (status.st_mode & S_IRWXG) != 0 || status.st_uid != geteuid();
  if ((status.st_mode & S_IRWXO) != 0 || (shared && !options.group_access)) {
    throw Error(path.string() + " is not private to this user, so others could free its live memory");
  }
  const Shape shape = read_shape(path);
  // An observer that came between two runs of an old program would lock that program out for good.
  if (shape.version != kSegmentVersion && !options.create && !options.housekeeping) {
    throw Error(path.string() +
                " was made by an earlier release; it is upgraded when a program that keeps house opens it, "
                "such as `gracetree watch`");
  }
  map(shape);
  if (shape.version != kSegmentVersion && !upgrade(path)) {
    mapping_.reset();
    file_.reset(-1);
    std::this_thread::sleep_for(kUpgradePoll);
    return open_existing(path, options);
  }
  mark_in_use();
  return !unlinked(file_.get()) || open_existing(path, options);  // removed as abandoned just before the mark
}

Shape Segment::read_shape(const std::filesystem::path& path) {
  Shape shape{};
  if (pread(file_.get(), &shape, sizeof shape, 0) != sizeof shape || shape.magic != kSegmentMagic) {
    throw Error(path.string() + " is not a gracetree segment");
  }
  if (shape.version > kSegmentVersion || shape.version == 0) {
    throw Error(path.string() + " has segment version " + std::to_string(shape.version) +
                ", but this program uses version " + std::to_string(kSegmentVersion));
  }
  const auto size = static_cast<std::size_t>(lseek(file_.get(), 0, SEEK_END));
  if (shape.fanout < 2 || shape.fanout > 32 || shape.cores == 0 ||
      (size != lay_out(shape) && size != lay_out(shape, shape.version))) {
    throw Error(path.string() + " is damaged: its size does not match its header");
  }
  if (shape.boot != boot_id())
    throw Error(path.string() + " was made before this machine last started; remove it");
  return shape;
}

// May leave the file locked against all others, for mark_in_use() to share again. False if another process
// is upgrading it, and needs this one to close it.
bool Segment::upgrade(const std::filesystem::path& path) {
  const std::atomic_ref version(header->shape.version);
  const auto in_use = [&] {
    return Error(path.string() +
                 " is in use by an earlier release; stop every process that has it open, then try again");
  };
  struct flock lock = whole_file(F_WRLCK);
  if (fcntl(file_.get(), F_OFD_SETLK, &lock) != 0) {
    if (fcntl(file_.get(), F_OFD_GETLK, &lock) != 0) throw_errno("cannot lock " + path.string(), errno);
    if (version.load() == kSegmentVersion) return true;
    if (lock.l_type == F_RDLCK) throw in_use();
    return false;
  }
  if (version.load() == kSegmentVersion) return true;
  const auto old_size = static_cast<off_t>(lay_out(shape(), version.load()));
  if (ftruncate(file_.get(), static_cast<off_t>(lay_out(shape()))) == 0 &&
      commit_between(actors.data(), std::to_address(tracking.bytes.end()))) {
    if (version.load() == 1) upgrade_actors(*this);
    tracking.initialise(header->old_started.load(), {});
    if (run_as_only_opener(file_.get(), [&] { version.store(kSegmentVersion); })) return true;
  }
  const int error = errno;
  std::ignore = ftruncate(file_.get(), old_size);  // so that the earlier release still opens it
  if (error == EAGAIN) throw in_use();
  throw_errno("cannot upgrade " + path.string(), error);
}

// False if another process linked its segment into place first.
bool Segment::create(const std::filesystem::path& path, const Options& options) {
  const Shape shape = shape_for(options);
  const std::string what = path.empty() ? "cannot create a domain" : "cannot create " + path.string();
  file_.reset(path.empty() ? memfd_create("gracetree", MFD_CLOEXEC)
                           : open(path.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (file_.get() < 0 || fchmod(file_.get(), options.group_access ? 0660 : 0600) != 0 ||
      ftruncate(file_.get(), static_cast<off_t>(lay_out(shape))) != 0) {
    throw_errno(what, errno);
  }
  map(shape);
  if (!commit_between(base_, old_actors.data()) || !commit_between(spans.data(), &queues[kReadyQueues]) ||
      !commit_between(actors.data(), std::to_address(tracking.bytes.end()))) {
    throw_errno(what, errno);
  }
  initialise(shape, options);
  mark_in_use();
  if (path.empty()) return true;
  const std::string unnamed = "/proc/self/fd/" + std::to_string(file_.get());
  if (linkat(AT_FDCWD, unnamed.c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) == 0) return true;
  if (errno != EEXIST) throw_errno(what, errno);
  return false;
}

// Points every array into the mapping, if there is one, and returns the segment's size.
std::size_t Segment::lay_out(const Shape& shape, std::uint32_t version) {
  std::size_t end = sizeof(Header);
  const auto place = [&]<class T>(std::span<T>& array, std::size_t count, std::size_t alignment = 256) {
    end = round_up(end, alignment);
    if (base_ != nullptr) array = {reinterpret_cast<T*>(base_ + end), count};
    end += count * sizeof(T);
  };
  const std::size_t actor_count = actors_in(shape);
  const std::size_t heap_bytes = std::size_t{shape.spans} * kSpanBytes;
  const std::size_t queue_count =
      (kQueuesPerActor + 1) * actor_count +
      std::min<std::size_t>(shape.retired_limit, heap_bytes) / kClasses[0].bytes / kQueueEntries;
  place(cores, shape.cores);
  std::span<std::byte> unused;
  place(unused, old_tree_bytes(shape));
  place(presences, actor_count);
  place(old_actors, actor_count * kOldActorBytes);
  place(unused, actor_count * kOldEventBytes);
  place(spans, shape.spans);
  place(class_spans, kSizeClasses * divide_up(shape.spans, 64));
  place(pending_queues, divide_up(queue_count, 64));
  place(freers, divide_up(actor_count, 64));
  place(queues, queue_count, kPageBytes);
  place(block_states, std::size_t{shape.spans} * kMaxSpanBlocks, kPageBytes);
  place(heap, heap_bytes, kSpanBytes);
  if (version == 1) return end;
  place(actors, actor_count);
  if (version == 2) return end;
  end = round_up(end, kPageBytes);
  return end + tracking.lay_out(base_ == nullptr ? nullptr : base_ + end, shape);
}

Segment::Mapping Segment::reserve(std::size_t bytes, int protection) {
  void* address = mmap(nullptr, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (address == MAP_FAILED)
    throw_errno("cannot reserve " + std::to_string(bytes) + " bytes of address space", errno);
  return Mapping(address, Unmap{bytes});
}

// Huge pages need the mapping aligned as the file is.
void Segment::map(const Shape& shape) {
  const std::size_t bytes = lay_out(shape);
  mapping_ = reserve(bytes + kSpanBytes, PROT_NONE);
  base_ =
      reinterpret_cast<std::byte*>(round_up(reinterpret_cast<std::uintptr_t>(mapping_.get()), kSpanBytes));
  if (mmap(base_, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file_.get(), 0) == MAP_FAILED) {
    throw_errno("cannot map the segment", errno);
  }
  madvise(base_, bytes, MADV_DONTDUMP);  // a core dump would fill in every hole
  header = reinterpret_cast<Header*>(base_);
  lay_out(shape);
}

void Segment::initialise(const Shape& shape, const Options& options) {
  header->shape = shape;
  std::uint16_t rank = 0;
  for (const unsigned core : cores_in_topology_order()) header->core_ranks[core % kCoreTableSize] = rank++;

  tracking.initialise(options.first_ticket, options.membership);

  pthread_mutexattr_t robust;
  pthread_mutexattr_init(&robust);
  pthread_mutexattr_setpshared(&robust, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&robust, PTHREAD_MUTEX_ROBUST);
  for (Presence& presence : presences) pthread_mutex_init(&presence.mutex, &robust);
  pthread_mutexattr_destroy(&robust);
}

// A shared lock, which tells abandoned segments from the rest. It waits only for remove_if_abandoned().
void Segment::mark_in_use() const {
  const struct flock lock = {.l_type = F_RDLCK, .l_whence = SEEK_SET, .l_len = kFirstProcessLock};
  if (TEMP_FAILURE_RETRY(fcntl(file_.get(), F_OFD_SETLKW, &lock)) != 0)
    throw_errno("cannot mark the segment as in use", errno);
}

// Unlike fallocate(), this takes no lock that other processes could be made to wait for.
bool Segment::commit(const void* address, std::size_t bytes) const noexcept {
  const auto offset = static_cast<std::size_t>(static_cast<const std::byte*>(address) - base_);
  const std::size_t first = offset / kPageBytes * kPageBytes;
  if (madvise(base_ + first, offset + bytes - first, MADV_POPULATE_WRITE) == 0) return true;
  if (errno == EFAULT) errno = ENOSPC;  // what would have been SIGBUS
  return false;
}

bool Segment::commit_between(const void* first, const void* end) const noexcept {
  return commit(first, reinterpret_cast<std::uintptr_t>(end) - reinterpret_cast<std::uintptr_t>(first));
}

// Collapsing a huge page's worth that has a single small page is cheap, since there is nothing to copy.
// Each request first waits for every core, so they are few and large. Failing to collapse is no error.
bool Segment::commit_huge(std::span<std::byte> range) const {
  constexpr std::size_t kBatchBytes = std::size_t{64} * kSpanBytes;
  const auto offset = static_cast<std::size_t>(range.data() - base_);
  const std::size_t first = round_up(offset, kSpanBytes);
  const std::size_t end = std::max(first, (offset + range.size()) / kSpanBytes * kSpanBytes);
  std::atomic<std::size_t> next{first};
  const auto collapse = [&] {
    for (std::size_t batch = next.fetch_add(kBatchBytes); batch < end; batch = next.fetch_add(kBatchBytes)) {
      const std::size_t bytes = std::min(kBatchBytes, end - batch);
      for (std::size_t page = 0; page < bytes; page += kSpanBytes) commit(base_ + batch + page, 1);
      for (int attempt = 0; attempt < 3; ++attempt) {
        if (madvise(base_ + batch, bytes, kMadviseCollapse) == 0 || errno != EAGAIN) break;
      }
      if (!commit(base_ + batch, bytes)) return;
    }
  };
  {
    std::vector<std::jthread> helpers(std::min((end - first) / kBatchBytes, allowed_cores().size() - 1));
    for (std::jthread& helper : helpers) helper = std::jthread(collapse);
    collapse();
  }
  return range.empty() || commit(range.data(), range.size());
}

void Segment::Unmap::operator()(void* address) const noexcept { munmap(address, bytes); }

void Segment::File::reset(int descriptor) noexcept {
  if (descriptor_ >= 0) close(descriptor_);
  descriptor_ = descriptor;
}

}  // namespace gracetree::host
