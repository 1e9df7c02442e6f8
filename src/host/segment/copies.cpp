// Telling a segment from a copy of its file, which is refused.
//
// Nothing in a copy says whether it is whole, so none is judged. A backup is an export; see backup.cpp.
// Whether the bytes are this file's own shows in what no copy takes along:
//   - A new file has another stamp.
//   - A copy that sets the file's length drops the tripwire.
//   - A copy that keeps the length leaves the file too long, since each opening adds a byte. If there has
//     been no opening since it began, its bytes differ only if a handle was open then. That handle's sentinel
//     is still held in them, or the count of openings at the file's end is ahead of that at its start.
//   - Another domain's copy that is cut short leaves its id at the file's start, and not at its end.
//   - A copy under a running process erases its places. An opener then finds the lock of an opening that the
//     bytes do not know, and the process finds its sentinel's word changed.
// Releases 0.6.0 and 0.7.0 keep the same signs, and may share the segment.
#include <sys/random.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "host/segment/tripwire.hpp"
#include "host/segment/upgrade.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kTripwirePlaces = 1024;

constexpr off_t kFirstOpeningLock = off_t{3} << 61;  // past the roster's locks, and short of an agent's
constexpr unsigned kNumberBits = 40;
constexpr unsigned kDomainBits = 20;
constexpr off_t kOpeningLocksEnd = kFirstOpeningLock + (off_t{1} << (kDomainBits + kNumberBits));

// Each handle locks this byte for its opening. They are numbered from 1.
off_t lock_of_opening(const DomainId& id, std::uint64_t number) {
  const std::uint64_t domain = id.words[0] >> (64 - kDomainBits);
  return kFirstOpeningLock + static_cast<off_t>(domain << kNumberBits | number % bit(kNumberBits));
}

bool is_any_locked(const SegmentFile& file, off_t first, off_t end) {
  struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = first, .l_len = end - first};
  if (fcntl(file.get(), F_OFD_GETLK, &lock) != 0) throw_errno("cannot examine the segment's locks", errno);
  return lock.l_type == F_RDLCK && lock.l_len == 1;  // not a tool's lock on the whole file
}

}  // namespace

void refuse_copy(const std::filesystem::path& path, Doubt doubt) {
  const std::string vouch = "`gracetree segments --directory " + path.parent_path().string() + " --vouch " +
                            Segment::name_of(path) + " --as ";
  switch (doubt) {
    case Doubt::copy:
      throw Error(path.string() + " is a copy of a segment's file, so it may be torn or out of date; " +
                  "remove it and import an export, or if every byte was copied while nothing changed the "
                  "domain, run " +
                  vouch + "copy`");
    case Doubt::partly_overwritten:
      throw Error(path.string() + " has had a copy written over parts of it, so it may be torn; " +
                  "remove it, and import the backup");
    case Doubt::overwritten_in_use:
      throw Error(path.string() + " has had a copy written over it while its domain was in use; " +
                  "stop every process that has it open, remove it, and import the backup");
    case Doubt::unrecorded_end:
      break;
  }
  throw Error(path.string() +
              " either is a copy that was made while its domain was in use, and may be torn, " +
              "or had a process whose end the kernel did not record; if it was restored from a copy, " +
              "remove it, and if not, run " + vouch + "original`");
}

// The length follows the counts, so that a kill cannot leave the file too long.
void Segment::begin_use(const std::filesystem::path& path, Purpose purpose) {
  // A default domain holds no data, and must not keep its process alive with a thread.
  if (purpose != Purpose::default_domain || holdings.header->purpose != purpose)
    sentinel_.emplace(sentinels_, service_cores_);
  locks_home_ = sentinel_ && holdings.header->home.lock(directory_, holdings.header->id, *sentinel_);
  const std::uint64_t openings = front_->openings.fetch_add(1) + 1;
  raise(back_->openings, openings);
  holdings.header->open_tripwire_tests.store(0);
  const struct flock lock = one_byte(lock_of_opening(holdings.header->id, openings), F_RDLCK);
  if (fcntl(file_.get(), F_OFD_SETLK, &lock) != 0) throw_errno("cannot mark the segment as in use", errno);
  file_.lengthen(bytes_, length_after(openings));
  name_both_ends();
  lay_tripwire(path);
}

// A kill between any two stores leaves ends that agree. An earlier release would not keep these words true.
void Segment::name_both_ends() const noexcept {
  const std::uint64_t domain = holdings.header->id.words[0];
  if (shape().version < kSegmentVersion || front_->domain.load() == domain) return;
  front_->domain.store(0);
  back_->domain.store(domain);
  front_->domain.store(domain);
}

bool Segment::has_ends_of_two_domains() const noexcept {
  const std::uint64_t domain = front_->domain.load();
  return domain != 0 && domain != back_->domain.load();
}

// An opener raises the count before it takes its lock.
bool Segment::is_overwritten_in_use() const {
  const auto latest = [this] {
    return is_upgraded() ? std::pair{holdings.header->id, front_->openings.load()}
                         : std::pair<DomainId, std::uint64_t>{};
  };
  for (;;) {
    const auto [id, number] = latest();
    if (!is_any_locked(file_, kFirstOpeningLock, lock_of_opening(id, 1)) &&
        !is_any_locked(file_, lock_of_opening(id, number) + 1, kOpeningLocksEnd))
      return false;
    if (latest() == std::pair{id, number}) return true;
  }
}

// Returns as upgrade() does. The usual opener takes no lock, so that one that is paused here holds up no
// other.
bool Segment::admit_original(const std::filesystem::path& path, std::optional<Origin> vouched) {
  if (!vouched && !is_known_copy()) {
    const std::uint64_t openings = front_->openings.load();
    if (file_.in_use(path, Users::admitted)) return true;
    if (!commit(sentinels_.data(), sentinels_.size_bytes()) || !commit(back_, sizeof(Back)))
      throw_errno("cannot open " + path.string(), errno);
    if (!test_tripwire(path, openings) && !is_suspect(path)) return false;
    if (!is_suspect(path) || file_.in_use(path, Users::admitted)) return true;
  }
  if (vouched) is_soon_alone([&] { return !file_.in_use(path, Users::admitted); });
  const short rival = file_.lock_alone(path);
  if (rival == F_RDLCK && vouched) throw Error(path.string() + " is in use, so it needs nobody's word");
  if (rival != F_UNLCK) return rival == F_RDLCK;
  require_finished(path);
  if (vouched == Origin::copy) {
    // Each opener leaves a hole past the mapping, which a copy of every byte would have filled.
    if (is_too_long(path) && file_.has_hole(path, length_after(0)))
      refuse_copy(path, Doubt::partly_overwritten);
    take_over(path);
  } else if (is_known_copy() || is_too_long(path) || overtaken()) {
    if (vouched) throw Error(path.string() + " is certainly a copy");
    refuse_copy(path, Doubt::copy);
  } else if (!vouched && has_held_sentinel()) {
    refuse_copy(path, Doubt::unrecorded_end);
  }
  for (Futex& word : sentinels_) word.store(0, kRelaxed);
  return true;
}

// Also commits the records, which a copy may have as holes.
void Segment::require_finished(const std::filesystem::path& path) const {
  if (!commit_records()) throw_errno("cannot take the memory for " + path.string(), errno);
  if (back_->openings.load() == 0) throw Error(path.string() + " is a copy that was not finished");
  if (Sentinel::any_was_overwritten(sentinels_)) refuse_copy(path, Doubt::overwritten_in_use);
  if (has_ends_of_two_domains()) refuse_copy(path, Doubt::partly_overwritten);
}

bool Segment::is_known_copy() const {
  return holdings.header->tripwire.load() == kBrokenTripwire || holdings.header->stamp != stamp();
}

// The last test sees a take_over() that has begun to remove the other signs.
bool Segment::is_suspect(const std::filesystem::path& path) const {
  return has_held_sentinel() || overtaken() || has_ends_of_two_domains() || is_too_long(path) ||
         is_known_copy();
}

bool Segment::has_held_sentinel() const noexcept {
  return std::ranges::any_of(sentinels_,
                             [](const Futex& word) { return Sentinel::is_held(word.load(kRelaxed)); });
}

// These two read the first count last, since an opener raises it first.
bool Segment::overtaken() const noexcept {
  const std::uint64_t at_end = back_->openings.load();
  return at_end > front_->openings.load();
}

bool Segment::is_too_long(const std::filesystem::path& path) const {
  const auto length = static_cast<std::size_t>(file_.examine(path).st_size);
  return length > length_after(front_->openings.load());
}

// It keeps ahead of the file's end, at a place that the id picks, so that another domain's does not stand in.
Segment::TripwirePlace Segment::tripwire_place() const noexcept {
  const std::size_t first = round_up(length_after(front_->openings.load()), kSpanBytes) + kSpanBytes;
  const DomainId& id = holdings.header->id;
  return {.offset = first + (1 + id.words[0] % kTripwirePlaces) * Tripwire::kBytes,
          .record = (id.words[1] ^ first) | 1};
}

// What the test finds counts only if nobody has opened the domain meanwhile. False if earlier testers, who
// have yet to say what they found, may have made every piece again.
bool Segment::test_tripwire(const std::filesystem::path& path, std::uint64_t openings) const {
  const auto [offset, record] = tripwire_place();
  const Tripwire tripwire(file_, offset);
  if (holdings.header->tripwire.load() != record || !tripwire.is_possible(path)) return true;
  Word& tests = holdings.header->open_tripwire_tests;
  const std::uint64_t test = tests++;
  if (test >= Tripwire::kPieces) return false;
  try {
    if (!tripwire.is_missing(path, test)) {
      tests.store(0);
    } else if (front_->openings.load() == openings) {
      swap_if(holdings.header->tripwire, record, kBrokenTripwire);
    }
  } catch (const Error&) {
    swap_if(tests, test + 1, test);
    throw;
  }
  return true;
}

// A segment that cannot have its tripwire now gets it from a later opener.
void Segment::lay_tripwire(const std::filesystem::path& path) const {
  const std::uint64_t found = holdings.header->tripwire.load();
  const auto [offset, record] = tripwire_place();
  const Tripwire tripwire(file_, offset);
  if (found != record && found != kBrokenTripwire && tripwire.is_possible(path) && tripwire.make())
    swap_if(holdings.header->tripwire, found, record);
}

FileStamp Segment::stamp() const {
  if (file_.get() < 0) return {};
  struct statx status {};
  if (statx(file_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status) != 0)
    throw_errno("cannot examine the segment", errno);
  const auto born =
      static_cast<std::uint64_t>(status.stx_btime.tv_sec) * 1'000'000'000 + status.stx_btime.tv_nsec;
  return {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino,
          (status.stx_mask & STATX_BTIME) != 0 ? born : 0};
}

// The signs of a copy go last, so that a process that is killed here leaves the work to the next.
void Segment::take_identity() {
  DomainId id;
  if (TEMP_FAILURE_RETRY(getrandom(&id, sizeof id, 0)) != sizeof id)
    throw_errno("cannot make the domain's id", errno);
  const FileStamp own = stamp();
  holdings.header->id = id;
  if (!anonymous()) holdings.header->home.settle(directory_);
  compiler_fence();
  holdings.header->stamp = own;
  holdings.header->tripwire.store(0);
}

}  // namespace gracetree::host
