#include "host/segment/segment.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "host/heap/heap.hpp"
#include "host/os/threads.hpp"
#include "host/os/unlocked.hpp"
#include "host/segment/upgrade.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint64_t kMaxHeapBytes = std::uint64_t{1} << 39;
static_assert(kMaxHeapBytes / kSpanBytes * kMaxSpanBlocks <= bit(BlockId::kBits));
constexpr std::size_t kReadyQueues = 16;  // committed at once, so that freeing needs no more memory
// Each new sentinel gets copies of the process's first descriptors, and closes them. For each that is a
// segment's, the kernel goes through all of that file's locks. So few handles of a file may have such a
// number.
constexpr int kFirstDescriptors = 64;
constexpr unsigned kFewHandles = 4;
constexpr auto kUpgradePoll = 50ms;
constexpr int kMadviseGuardInstall = 102;  // MADV_GUARD_INSTALL, which glibc 2.36 does not declare

void require(bool holds, const char* message) {
  if (!holds) throw Error(message);
}

Shape shape_for(const Options& options, bool anonymous, std::size_t cores) {
  require(options.max_processors >= 1 && options.max_processors <= kMaxProcessors,
          "max_processors must be from 1 to 65,536");
  require(options.fanout >= 2 && options.fanout <= 32, "fanout must be from 2 to 32");
  require((options.heap_bytes >= 1 || anonymous) && options.heap_bytes <= kMaxHeapBytes,
          "heap_bytes must be from 1 to 512 GiB");
  require(options.retired_limit >= 1, "retired_limit must not be 0");
  require(!options.allow_pins || options.membership.state == Membership::State::standalone,
          "a cluster member's domain cannot allow pins");
  return {.magic = kSegmentMagic,
          .version = options.allow_pins ? kPinningVersion : kSegmentVersion,
          .retired_limit = options.retired_limit,
          .spans = static_cast<std::uint32_t>(divide_up(options.heap_bytes, kSpanBytes)),
          .processors = options.max_processors,
          .cores = static_cast<std::uint32_t>(cores),
          .fanout = static_cast<std::uint16_t>(options.fanout),
          .cap_may_rise = options.membership.state != Membership::State::standalone};
}

std::uint64_t limit_on(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 ? limit.rlim_cur : 0;
}

// A member's shape with its slack.
Shape with_slack(Shape shape) {
  constexpr std::uint32_t kFewest = (1 << 30) / kSpanBytes, kMostSpans = kMaxHeapBytes / kSpanBytes;
  const std::uint32_t slack = std::min(std::max(kFewest, (shape.spans + 3) / 4), kMostSpans - shape.spans);
  shape.cap_may_rise = static_cast<std::uint16_t>(1 + 4 * slack / shape.spans);
  shape.spans += slack;
  return shape;
}

[[noreturn]] void throw_unmapped(std::size_t bytes) {
  const int error = errno;
  throw_errno("cannot reserve " + std::to_string(bytes) + " bytes of address space; see `ulimit " +
                  (error == EAGAIN ? "-l`" : "-v`"),
              error);
}

std::size_t actors_in(const Shape& shape) { return std::size_t{shape.processors} + kServiceActors; }

}  // namespace

Segment::Segment(std::filesystem::path directory, const Options& options, Unopened /*unused*/)
    : directory_(std::move(directory)),
      service_cores_(host::service_cores(options.housekeeping_cores)),
      usable_(reserve(sizeof(bool), PROT_READ | PROT_WRITE)) {
  if (!usable_) throw_unmapped(sizeof(bool));
  if (madvise(usable_.get(), sizeof(bool), MADV_WIPEONFORK) != 0)
    throw_errno("cannot guard against fork", errno);
  *static_cast<bool*>(usable_.get()) = true;
}

Segment::Segment(const std::filesystem::path& path, const Options& options, Purpose purpose,
                 std::optional<Origin> vouched)
    : Segment(path.parent_path(), options, Unopened{}) {
  // Only processes that share a segment must agree on the time.
  if (!learn_clock_offset() && !path.empty()) throw_errno("cannot read the clock's offset", errno);
  if (path.empty()) {
    create(path, options, purpose);
    file_id_ = {0, reinterpret_cast<std::uintptr_t>(base_)};
    begin_core_dump(options);
    return;
  }
  plug_closed_streams();
  for (const Instant begin = now();;) {
    const Found found = open_existing(path, options, purpose, vouched);
    if (found == Found::opened || (found == Found::none && create(path, options, purpose))) break;
    sentinel_.reset();
    sparse_.reset();
    mapping_.reset();
    file_.reset(-1);
    if (found != Found::locked) continue;
    if (now() - begin > kLockPatience) {
      throw Error("another process is still upgrading or exporting " + path.string() +
                  "; if that process is stopped, continue or end it, and if there is none, see `gracetree "
                  "segments --vouch`");
    }
    sleep_for(kUpgradePoll);
  }
  file_id_ = file_.identify(path);
  if (sentinel_) kept_file_ = sentinel_->keep(path, file_id_);
  unsigned others = 0;
  record_.emplace(file_id_, base_).for_each_other([&](const ClosureTally&) { ++others; });
  if (others >= kFewHandles) file_.renumber(kFirstDescriptors);
  begin_core_dump(options);
}

void Segment::begin_core_dump(const Options& options) {
  if (!heap.empty())
    core_dump_.emplace(std::span(base_, bytes_), heap, options.core_dump_bytes, !anonymous());
  show_in_core_dump();
}

void Segment::show_in_core_dump() const noexcept {
  if (!core_dump_) return;
  const auto used = std::bit_cast<Frontier>(header->frontier.load());
  core_dump_->follow(std::uint64_t{used.spans} * kSpanBytes, used.region_units * Frontier::kUnitBytes);
}

std::optional<bool> Segment::is_locked(off_t offset) const noexcept {
  if (const std::optional<bool> answer = file_.is_locked(offset)) return answer;
  struct flock lock = one_byte(offset, F_WRLCK);
  if (!kept_file_ || !usable() || !sentinel_->control(*kept_file_, F_OFD_GETLK, lock)) return std::nullopt;
  return lock.l_type != F_UNLCK;
}

std::optional<FileId> Segment::rely_on_home() const noexcept {
  Home& home = holdings.header->home;
  if (shape().version < kSegmentVersion || !locks_home_ || !home.rely()) return std::nullopt;
  return home.directory();
}

bool Segment::may_run_handlers(const ExitPass& pass) const noexcept {
  return pass.admits([&] {
    std::uint64_t count = barriers().load();
    if (record_)
      record_->for_each_other([&](const ClosureTally& other) { count += other.own_barriers.load(); });
    return count != 0;
  });
}

void Segment::admit_processor() const {
  end_if_overwritten();
  show_in_core_dump();
  if (locks_home_ || holdings.header->home.make_void()) return;
  throw Error(
      "a processor of this domain must lock the directory in which the domain was made, and " +
      directory_.string() +
      " is another or cannot be locked; mount that directory and not only the file, and let the process "
      "read it and call close_range");
}

Segment::Found Segment::open_existing(const std::filesystem::path& path, const Options& options,
                                      Purpose purpose, std::optional<Origin> vouched) {
  file_.reset(open(path.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
  if (file_.get() < 0) {
    if (errno != ENOENT) throw_errno("cannot open " + path.string(), errno);
    if (!options.create || vouched) throw Error("there is no domain at " + path.string());
    return Found::none;
  }
  const struct stat status = file_.examine(path);
  const bool shared = (status.st_mode & S_IRWXG) != 0 || status.st_uid != geteuid();
  if ((status.st_mode & S_IRWXO) != 0 || (shared && !options.group_access)) {
    throw Error(path.string() + " is not private to this user, so others could free its live memory" +
                (status.st_uid != geteuid() ? "; run this as the file's owner" : ""));
  }
  const Shape shape = read_shape(path);
  if (shape.boot != boot_id() && vouched != Origin::copy) {
    throw Error(path.string() +
                " was made before this machine last started; remove it, or if it is a whole copy " +
                "of a closed domain, see `gracetree segments --vouch`");
  }
  if (options.allow_pins && shape.version != kPinningVersion)
    throw Error(path.string() +
                " was created without allow_pins; a cluster member's domain cannot have pins, and any other "
                "must be created again with that option");
  map(shape);
  if (is_overwritten_in_use()) refuse_copy(path, Doubt::overwritten_in_use);
  // An observer that came between two runs of an old program would lock that program out for good.
  const bool may_upgrade =
      options.create || options.housekeeping || vouched ||
      (shape.version == 3 && purpose == Purpose::default_domain && holdings.header->purpose == purpose);
  if (shape.version < kLastLayoutVersion && !may_upgrade) {
    throw Error(path.string() +
                " was made by an earlier release; it is upgraded when a program that keeps house opens it, "
                "such as `gracetree watch`");
  }
  const bool upgrades = !is_upgraded() || (shape.version < kSegmentVersion && may_upgrade);
  if ((upgrades && !upgrade(path, vouched)) || !admit_original(path, vouched)) return Found::locked;
  mark_in_use();
  begin_use(path, purpose);
  // The file may have been removed just before the mark or the lock on its home.
  const bool unlinked = file_.examine(path).st_nlink == 0;
  if (!file_.is_named(path)) return Found::removed;
  if (unlinked) throw Error(path.string() + " is a mount of a domain that has been removed");
  return Found::opened;
}

Shape Segment::read_shape(const std::filesystem::path& path) {
  const std::optional<Shape> found = file_.shape(path);
  if (!found) throw Error(path.string() + " is not a gracetree segment");
  const Shape shape = *found;
  if (shape.version > kPinningVersion || shape.version == 0) {
    throw Error(path.string() + " has segment version " + std::to_string(shape.version) +
                ", but this program uses version " + std::to_string(kPinningVersion) + " at most");
  }
  const auto size = static_cast<std::size_t>(file_.examine(path).st_size);
  bool sound = false;
  if (shape.fanout >= 2 && shape.fanout <= 32 && shape.cores != 0 && shape.processors != 0 &&
      shape.processors <= kMaxProcessors) {
    sound = size >= lay_out(shape) + kHoleBytes;
    // An upgrade that was killed has left the size of a later version.
    for (std::uint32_t version = shape.version; version < kSegmentVersion; ++version)
      sound = sound || size == lay_out(shape, version);
  }
  if (!sound) {
    throw Error(path.string() + " is damaged: its size does not match its header");
  }
  return shape;
}

void Segment::make_unnamed(const std::filesystem::path& path, const Options& options) {
  file_.reset(open(path.parent_path().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  if (file_.get() < 0 || fchmod(file_.get(), options.group_access ? 0660 : 0600) != 0)
    throw_errno("cannot create " + path.string(), errno);
}

// False if another process linked its segment into place first.
bool Segment::create(const std::filesystem::path& path, const Options& options, Purpose purpose) {
  // A domain with no heap is made inside a program's first section. Its pages are anonymous, and so need no
  // committing.
  const bool lean = path.empty() && options.heap_bytes == 0;
  // A named default domain is made there too, perhaps on a stack that is too small for hwloc.
  const bool is_placed = !lean && purpose != Purpose::default_domain;
  const std::vector<unsigned> cores = is_placed ? cores_in_topology_order() : cores_in_cheap_order();
  Shape shape = shape_for(options, path.empty(), cores.size());
  const std::uint32_t heap_spans = shape.spans;
  // A limit that was set for the heap alone must keep neither the domain from being made, nor a reader out.
  if (options.membership.state != Membership::State::standalone && heap_spans != 0 &&
      lay_out(with_slack(shape)) + kHoleBytes <= std::min(limit_on(RLIMIT_FSIZE), limit_on(RLIMIT_AS) / 2))
    shape = with_slack(shape);
  const std::string what = path.empty() ? "cannot create a domain" : "cannot create " + path.string();
  if (!path.empty()) {
    shape.boot = boot_id();
    make_unnamed(path, options);
    file_.resize(lay_out(shape) + kHoleBytes);
  }
  map(shape);
  if (is_placed) place_on_nodes(shape);
  if (!lean && !commit_records()) throw_errno(what, errno);
  initialise(shape, options, cores);
  holdings.header->purpose = purpose;
  holdings.header->slack_spans = shape.spans - heap_spans;
  if (path.empty()) return true;
  mark_in_use();
  begin_use(path, purpose);
  if (file_.link_as(path)) return true;
  if (errno != EEXIST) throw_errno(what, errno);
  return false;
}

// Points every array into the mapping, if there is one, and returns the mapping's size.
std::size_t Segment::lay_out(const Shape& shape, std::uint32_t version) {
  std::size_t end = sizeof(Front);
  const auto place = [&]<class T>(std::span<T>& array, std::size_t count, std::size_t alignment = 256) {
    end = round_up(end, alignment);
    if (base_ != nullptr) array = {reinterpret_cast<T*>(base_ + end), count};
    end += count * sizeof(T);
  };
  const auto place_one = [&]<class T>(T*& record, std::size_t alignment = 256) {
    std::span<T> array;
    place(array, 1, alignment);
    record = array.data();
  };
  const std::size_t actor_count = actors_in(shape);
  const std::size_t heap_bytes = std::size_t{shape.spans} * kSpanBytes;
  const std::size_t most_retired = std::clamp<std::size_t>(
      shape.retired_limit, shape.cap_may_rise != 0 ? heap_bytes / (3U + shape.cap_may_rise) : 0, heap_bytes);
  const std::size_t queue_count = shape.spans == 0 ? kReadyQueues + 1
                                                   : (kQueuesPerActor + 1) * actor_count +
                                                         most_retired / kClasses[0].bytes / kQueueEntries;
  std::span<std::byte> unused;
  // The sentinels lie over the old header and tree, which had far more than a word for each processor.
  static_assert(256 + kExtraHandles * sizeof(Futex) <= kOldHeaderBytes);
  place(sentinels_, std::size_t{kExtraHandles} + shape.processors);
  end = kOldHeaderBytes;
  place(unused, shape.cores * kOldCoreBytes);
  place(unused, old_tree_bytes(shape));
  place(presences, actor_count);
  place(old.actors, actor_count * kOldActorBytes);
  place(unused, actor_count * kOldEventBytes);
  if (shape.version == kPinningVersion) place(pins.groups, kPinGroups, kPageBytes);  // outside core dumps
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
  place(old.tracking, version_3_tracking_bytes(shape) / sizeof(Word), kPageBytes);
  place_one(holdings.header);
  place(holdings.extent_spans, shape.spans);
  place(holdings.spare_spans, divide_up(shape.spans, 64));
  place(holdings.roomy_queues, divide_up(queue_count, 64));
  place(holdings.builders, shape.processors);
  place(holdings.writers, divide_up(actor_count, 64));
  place(unused, shape.cores * kVersion3CoreBytes);
  if (base_ != nullptr) old.uses_at_end = reinterpret_cast<Word*>(&unused[kVersion3CoreBytes - sizeof(Word)]);
  place(holdings.owners, kOwnerRecords);
  if (version == 3) return end;
  place_one(header, kPageBytes);
  end = round_up(end, kPageBytes);
  end += tracking.lay_out(base_ == nullptr ? nullptr : base_ + end, shape);
  place(holdings.dead_threads, kDeadThreadHints);
  place(holdings.cores, shape.cores);
  if (shape.version == kPinningVersion) place_one(pins.header);
  place_one(back_);  // stays last
  return round_up(end, kPageBytes);
}

Segment::Mapping Segment::reserve(std::size_t bytes, int protection) noexcept {
  void* address = mmap(nullptr, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  return Mapping(address == MAP_FAILED ? nullptr : address, Unmap{bytes});
}

// Huge pages need the mapping aligned as the file is. False, with errno set, if it cannot be had.
bool Segment::map_shared(std::size_t bytes) noexcept {
  mapping_ = reserve(bytes + kSpanBytes, PROT_NONE);
  if (!mapping_) return false;
  base_ =
      reinterpret_cast<std::byte*>(round_up(reinterpret_cast<std::uintptr_t>(mapping_.get()), kSpanBytes));
  const int flags = MAP_SHARED | MAP_FIXED | (anonymous() ? MAP_ANONYMOUS | MAP_NORESERVE : 0);
  return mmap(base_, bytes, PROT_NONE, flags, file_.get(), 0) != MAP_FAILED;
}

bool Segment::map_unlocked(std::size_t bytes) noexcept {
  mapping_.reset();
  base_ = reserve_unlocked(bytes);
  mapping_ = Mapping(base_, Unmap{bytes});
  return base_ != nullptr;
}

void Segment::map(const Shape& shape) {
  const std::size_t bytes = lay_out(shape);
  // A domain with no heap serves calls that cannot fail.
  if (!map_shared(bytes) && !(errno == EAGAIN && shape.spans == 0 && map_unlocked(bytes)))
    throw_unmapped(bytes);
  // After mlockall(MCL_FUTURE), the whole sparse mapping would be filled in once it is accessible.
  const bool locked = madvise(base_, kPageBytes, MADV_DONTNEED) != 0 && errno == EINVAL;
  lay_out(shape);
  if (locked) munlock(base_, bytes);
  if (shape.spans != 0) {
    sparse_.emplace(std::span(base_, bytes));
    stop_locking_early(shape);
  }
  // The mapping has already fitted in the limit. So ENOMEM means that another thread has changed the locking
  // since, even during this call, and that change stands.
  if ((locked && mlock2(base_, bytes, MLOCK_ONFAULT) != 0 && errno != ENOMEM) ||
      mprotect(base_, bytes, PROT_READ | PROT_WRITE) != 0) {
    throw_errno("cannot map the segment", errno);
  }
  madvise(base_, bytes, MADV_DONTDUMP);  // see core_dump.hpp
  bytes_ = bytes;
  front_ = reinterpret_cast<Front*>(base_);
  old.header = reinterpret_cast<Header*>(base_);
}

// For an mlockall(MCL_CURRENT) that passes by SparseRange, as that of a program which loaded the library with
// dlopen(). The kernel faults each mapping in up to the first page that fails, and locks the rest as it is
// used. So a page that no version still uses is made to fail. Linux has such guards for files from 6.15 on.
void Segment::stop_locking_early(const Shape& shape) noexcept {
  static_assert(kServiceActors * kOldEventBytes >= 2 * kPageBytes);  // which follow the old actors
  const std::size_t unused = offset_of(old.actors.data()) + (shape.version == 1 ? old.actors.size() : 0);
  madvise(base_ + round_up(unused, kPageBytes), kPageBytes, kMadviseGuardInstall);
}

void Segment::initialise(const Shape& shape, const Options& options, std::span<const unsigned> cores) {
  front_->shape = header->shape = shape;
  rank_cores(cores);
  tracking.initialise(options.first_ticket, options.membership);
  if (pins.header != nullptr) pins.header->awaited.store(options.first_ticket);
  take_identity();

  for (Presence& presence : presences) make_robust(presence.mutex);
}

// A domain that was imported from a smaller machine has too few records for cores, and they share them.
void Segment::rank_cores(std::span<const unsigned> cores) noexcept {
  header->core_ranks.fill(0);
  for (std::size_t rank = 0; rank < cores.size(); ++rank)
    header->core_ranks[cores[rank] % kCoreTableSize] = static_cast<std::uint16_t>(rank % shape().cores);
  holdings.header->cores_share_records = cores.size() > shape().cores;
}

// A shared lock, which tells abandoned segments from the rest. It waits only for a removal or an export.
void Segment::mark_in_use() const {
  const struct flock lock = whole_file(F_RDLCK);
  if (TEMP_FAILURE_RETRY(fcntl(file_.get(), F_OFD_SETLKW, &lock)) != 0)
    throw_errno("cannot mark the segment as in use", errno);
}

bool Segment::commit_between(const void* first, const void* end) const noexcept {
  return commit(first, reinterpret_cast<std::uintptr_t>(end) - reinterpret_cast<std::uintptr_t>(first));
}

// All that is committed from the start.
bool Segment::commit_records() const noexcept {
  return commit_between(base_, std::to_address(sentinels_.end())) &&
         commit(presences.data(), presences.size_bytes()) &&
         commit_between(spans.data(), &queues[kReadyQueues]) && commit(actors.data(), actors.size_bytes()) &&
         commit_between(holdings.header, std::to_address(holdings.writers.end())) &&
         commit_between(header, back_ + 1);
}

void Segment::Unmap::operator()(void* address) const noexcept { munmap(address, bytes); }

}  // namespace gracetree::host
