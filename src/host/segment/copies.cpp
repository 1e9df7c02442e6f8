// Telling a copy of a segment from the segment, and a sound copy from a torn one.
//
// Was the domain open while it was copied? The bytes say. A file is copied from start to end, and starts with
// the count of openings and then the sentinels. An opener takes a sentinel, raises that count, and then
// raises its twin at the file's end, all before it changes anything. So if a handle was open as the copy
// passed the sentinels, one is held, and if it opened later, the count at the end is ahead.
// A copier such as `tar --sparse` takes the file's length and holes before it reads the first page. If a
// handle opened after that, the copy is too short. If the last one closed after that, the copy lacks its
// mark.
//
// Are the bytes this file's own? What no copy takes along says:
//   - A new file has another stamp.
//   - A restore that sets the file's length drops the tripwires. One lies at a place that the domain's id
//     picks, and the other at a place that is common to all domains of the shape.
//   - A restore that keeps the length leaves the file too long, since each opening adds a byte. If the backup
//     is of another id, it leaves the common tripwire without that id's.
// Such a restore is whole only if it wrote the backup's zeros too. A hole shows that it did not, and each
// opener sees to it that there is one to fill, past the end of the mapping. Nothing shows that it did, since
// an earlier restore or a large block may have filled that hole. So it needs the operator's word.
// A restore over an earlier one that nobody has opened has none of these signs, but leaves that one's flecks,
// or more data than the backup had; see closing.cpp.
// A restore that was interrupted leaves two ends that do not belong together.
//
// Was a copy written under a running process? That erases its places, so nothing protects its readers. An
// opener sees a lock of an opening that the bytes do not know. The process itself finds its sentinel's word
// changed.
#include <sys/random.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "host/segment/directory.hpp"
#include "host/segment/tripwire.hpp"
#include "host/segment/upgrade.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kTripwirePlaces = 1024;

// A value of HoldingsHeader::tripwire, as is Segment::tripwire_record(). Any other means that there is no
// tripwire.
constexpr std::uint64_t kBroken = 2;

}  // namespace

void refuse_copy(const std::filesystem::path& path, Doubt doubt) {
  const std::string vouch = "`gracetree segments --directory " + path.parent_path().string() + " --vouch " +
                            Segment::name_of(path) + " --as ";
  switch (doubt) {
    case Doubt::copied_in_use:
      throw Error(path.string() +
                  " is a copy that was made while its domain was in use, so it may be torn; " +
                  "remove it, or if every process was stopped meanwhile, run " + vouch + "copy`");
    case Doubt::partly_overwritten:
      throw Error(path.string() + " has had a copy written over parts of it, so it may be torn; " +
                  "remove it, and restore the copy again");
    case Doubt::overwritten:
      throw Error(path.string() +
                  " has had a copy written over it without being emptied, so it may be torn; " +
                  "remove it and restore the copy again, or if the copy's zeros were written too, run " +
                  vouch + "copy`");
    case Doubt::overwritten_in_use:
      throw Error(path.string() + " has had a copy written over it while its domain was in use; " +
                  "stop every process that has it open, remove it, and restore the copy again");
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
  lock_opening(file_, {holdings.header->id, openings});
  // Of several openers at once, the last to finish leaves the latest opening's flecks alone.
  for (Opening shown; shown != latest_opening();) {
    shown = latest_opening();
    makes_holes_ = file_.lengthen(bytes_, length_after(shown.number));
    if (!makes_holes_ || !early_flecks().erase() || shown != latest_opening()) continue;
    early_flecks().scatter(shown);
    flecks().scatter(shown);
  }
  finish_opening(openings);
  lay_tripwires(path);
}

// A kill between any two stores leaves ends that agree. An earlier release would not keep these words true.
void Segment::finish_opening(std::uint64_t opening) const noexcept {
  if (shape().version != kSegmentVersion) return;
  raise(front_->finished_opening, opening);
  const std::uint64_t domain = holdings.header->id.words[0];
  if (front_->domain.load() == domain) return;
  front_->domain.store(0);
  back_->domain.store(domain);
  front_->domain.store(domain);
}

// Drops all that lies past the hole.
void Segment::shorten() const {
  front_->finished_opening.store(0);
  file_.resize(length_after(0));
}

// Over the actors of version 1, ahead of all that is allocated, so a restore that was cut short has them too.
Flecks Segment::early_flecks() const noexcept {
  constexpr std::size_t kBytes = 768 << 10;
  static_assert(kServiceActors * kOldActorBytes >= kBytes + kPageBytes);
  return {file_, round_up(offset_of(old.actors.data()), kPageBytes), kBytes};
}

// An opener raises the count before it takes its lock.
bool Segment::is_overwritten_in_use() const {
  for (;;) {
    const Opening latest = latest_opening();
    if (!has_unknown_handle(file_, latest)) return false;
    if (latest == latest_opening()) return true;
  }
}

// Gives a copy an identity of its own, or refuses it. Returns as upgrade() does. The usual opener takes no
// lock, so that one that is paused here holds up no other.
bool Segment::adopt_copy(const std::filesystem::path& path, std::optional<Origin> vouched) {
  if (!vouched && !is_known_copy()) {
    const std::uint64_t openings = front_->openings.load();
    if (file_.in_use(path, Users::admitted)) return true;
    if (!commit(sentinels_.data(), sentinels_.size_bytes()) || !commit(back_, sizeof(Back)))
      throw_errno("cannot open " + path.string(), errno);
    if (!test_tripwire(path, openings) && !is_suspect(path)) return false;
    if (!is_suspect(path) || file_.in_use(path, Users::admitted)) return true;
  }
  const short rival = file_.lock_alone(path);
  if (rival == F_RDLCK && vouched) throw Error(path.string() + " is in use, so it needs nobody's word");
  if (rival != F_UNLCK) return rival == F_RDLCK;
  if (!commit_records()) throw_errno("cannot open " + path.string(), errno);
  if (back_->openings.load() == 0) throw Error(path.string() + " is a copy that was not finished");

  if (Sentinel::any_was_overwritten(sentinels_)) refuse_copy(path, Doubt::overwritten_in_use);

  const bool is_copy = is_known_copy() || is_too_long(path) || overtaken();
  if (is_copy && vouched == Origin::original) throw Error(path.string() + " is certainly a copy");
  if (!vouched && (overtaken() || has_held_sentinel()))
    refuse_copy(path, is_copy ? Doubt::copied_in_use : Doubt::unrecorded_end);
  if (has_ends_of_two_copies()) refuse_copy(path, Doubt::partly_overwritten);
  if (is_copy && !vouched && was_measured_in_use(path)) refuse_copy(path, Doubt::copied_in_use);
  if (is_copy && was_overwritten(path)) {
    if (file_.has_hole(path, length_after(0))) refuse_copy(path, Doubt::partly_overwritten);
    if (!vouched) refuse_copy(path, Doubt::overwritten);
  }
  if (is_copy && !vouched) {
    // An earlier release's backup has no flecks, and may have old records in the early ones' place.
    const unsigned openings = flecks().count_openings(path);
    if (openings > 1 || (openings == 1 && early_flecks().count_openings(path) > 1) ||
        has_more_data_than_at_close(path))
      refuse_copy(path, Doubt::overwritten);
  }
  if (is_copy || vouched == Origin::copy) make_own(path);
  for (Futex& word : sentinels_) word.store(0, kRelaxed);
  return true;
}

// A process that is killed here leaves a known copy to the next.
void Segment::make_own(const std::filesystem::path& path) {
  holdings.header->tripwire.store(kBroken);
  raise(front_->openings, back_->openings.load());
  front_->closed_after.store(0);
  shorten();
  if (!commit_contents()) throw_errno("cannot open " + path.string(), errno);
  take_identity();
  Heap contents(*this);
  Directory(*this, contents).reuse_locks_region();
}

bool Segment::is_known_copy() const {
  return holdings.header->tripwire.load() == kBroken || holdings.header->stamp != stamp();
}

// The last test sees an adoption that has begun to remove the other signs.
bool Segment::is_suspect(const std::filesystem::path& path) const {
  return has_held_sentinel() || overtaken() || has_ends_of_two_copies() || is_too_long(path) ||
         is_known_copy();
}

bool Segment::has_held_sentinel() const noexcept {
  return std::ranges::any_of(sentinels_,
                             [](const Futex& word) { return Sentinel::is_held(word.load(kRelaxed)); });
}

// Reads the front first, since an opener stores these words there last.
bool Segment::has_ends_of_two_copies() const noexcept {
  const std::uint64_t opening = front_->finished_opening.load();
  const std::uint64_t domain = front_->domain.load();
  return opening > back_->openings.load() || (domain != 0 && domain != back_->domain.load());
}

bool Segment::was_measured_in_use(const std::filesystem::path& path) const {
  const auto length = static_cast<std::size_t>(file_.examine(path).st_size);
  return length < length_after(front_->finished_opening.load()) ||
         (front_->closed_after.load() == front_->openings.load() && !flecks().has_closing_mark(path));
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

// Whether a copy was written over a segment without emptying the file first.
bool Segment::was_overwritten(const std::filesystem::path& path) const {
  if (is_too_long(path)) return true;
  const Tripwire common(file_, common_tripwire_offset());
  if (!common.is_possible(path)) return false;
  if (!common.is_missing(path, holdings.header->tripwire_tests++)) return true;
  shorten();  // drops the piece that the test has made
  return false;
}

// Keeps ahead of the file's end.
std::size_t Segment::common_tripwire_offset() const noexcept {
  return round_up(length_after(front_->openings.load()), kSpanBytes) + kSpanBytes;
}

std::size_t Segment::own_tripwire_offset(std::size_t common) const noexcept {
  return common + (1 + holdings.header->id.words[0] % kTripwirePlaces) * Tripwire::kBytes;
}

std::uint64_t Segment::tripwire_record(std::size_t common) const noexcept {
  return (holdings.header->id.words[1] ^ common) | 1;
}

// What the test finds counts only if nobody has opened the domain meanwhile. False if earlier testers, who
// have yet to say what they found, may have made every piece again.
bool Segment::test_tripwire(const std::filesystem::path& path, std::uint64_t openings) const {
  const std::size_t common = common_tripwire_offset();
  const std::uint64_t record = tripwire_record(common);
  const Tripwire own(file_, own_tripwire_offset(common));
  if (holdings.header->tripwire.load() != record || !own.is_possible(path)) return true;
  Word& tests = holdings.header->open_tripwire_tests;
  const std::uint64_t test = tests++;
  if (test >= Tripwire::kPieces) return false;
  try {
    if (!own.is_missing(path, test)) {
      tests.store(0);
    } else if (front_->openings.load() == openings) {
      swap_if(holdings.header->tripwire, record, kBroken);
    }
  } catch (const Error&) {
    swap_if(tests, test + 1, test);
    throw;
  }
  return true;
}

// A segment that cannot have its tripwires now gets them from a later opener.
void Segment::lay_tripwires(const std::filesystem::path& path) const {
  const std::uint64_t found = holdings.header->tripwire.load();
  const std::size_t common = common_tripwire_offset();
  const Tripwire own(file_, own_tripwire_offset(common));
  if (found != tripwire_record(common) && found != kBroken && own.is_possible(path) && own.make() &&
      Tripwire(file_, common).make())
    swap_if(holdings.header->tripwire, found, tripwire_record(common));
}

// Copying may have turned pages of zeros into holes, or the reverse.
bool Segment::commit_contents() {
  Heap contents(*this);
  const std::size_t owners = std::min<std::size_t>(holdings.header->owner_records_used, kOwnerRecords);
  const std::size_t ready =
      std::min(header->queues_used.load() + spare_queues(QueueUse::owning), queues.size());
  const std::size_t unused = round_up(offset_of(queues.data() + ready), kPageBytes);
  const std::size_t end = offset_of(block_states.data());
  if (unused < end) std::ignore = give_back({base_ + unused, end - unused});
  return commit(queues.data(), ready * sizeof(Queue)) &&
         commit(holdings.owners.data(), owners * sizeof(OwnerRecord)) && contents.commit_spans() &&
         Directory(*this, contents).commit_regions();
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
