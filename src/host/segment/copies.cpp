// Telling a copy of a segment from the segment, and a sound copy from a torn one.
//
// A copy in a new file has another stamp. One that is written back over its segment has the same, so the file
// also has a seal: blocks that are allocated past its end. No copy takes them along, and a restore drops them
// as it sets the file's length. One that keeps the length is seen by the witness; see witness.hpp.
// Without a witness, it is seen only if the copy was made in use, by the holes that it has filled.
//
// A file is copied from start to end, and not in one instant. If the domain was in use as the copy passed the
// roster, a place is held. If a use began or ended later, the count of uses at the file's end is ahead of the
// one at its start, which in the segment itself it never is.
#include <linux/futex.h>
#include <linux/magic.h>
#include <sys/random.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>

#include "host/recovery/roster.hpp"
#include "host/recovery/turnstile.hpp"
#include "host/segment/directory.hpp"

namespace gracetree::host {
namespace {

// Testing a piece of the seal makes it again. So each test takes the next, in case the last tester was killed
// before it could record what it had found.
constexpr off_t kSealPieceBytes = 16 << 10;
constexpr off_t kSealPieces = 8;

// Values of HoldingsHeader::seal. Any other, such as one from before a new id, means that there is none.
std::uint64_t sealed(const DomainId& id) { return id.words[1] | 1; }
std::uint64_t broken(const DomainId& id) { return sealed(id) ^ 2; }

// Nothing if the kernel would end the program for going there.
std::optional<off_t> seal_offset(const struct stat& status) {
  const std::size_t offset = round_up(static_cast<std::size_t>(status.st_size), kSpanBytes);
  if (!file_may_reach(offset + kSealPieces * kSealPieceBytes)) return std::nullopt;
  return static_cast<off_t>(offset);
}

bool allocate_piece(int file, off_t seal, off_t piece) {
  return TEMP_FAILURE_RETRY(
             fallocate(file, FALLOC_FL_KEEP_SIZE, seal + piece * kSealPieceBytes, kSealPieceBytes)) == 0;
}

bool is_held(Presence& presence) {
  const int word = lock_word(presence).load();
  return word != 0 && (word & FUTEX_OWNER_DIED) == 0;
}

}  // namespace

void Segment::note_use() const noexcept {
  const std::uint64_t uses = header->uses.fetch_add(1) + 1;
  raise(holdings.cores[0].uses, uses);
  witness_.note_uses(uses);
}

// Gives a copy of a segment an identity of its own. Returns as upgrade() does.
bool Segment::adopt_copy(const std::filesystem::path& path) {
  const FileStamp own = stamp();
  const auto is_copy = [&] {
    return holdings.header->stamp != own || holdings.header->seal.load() == broken(holdings.header->id);
  };
  if (!is_copy()) notice_restore(path);
  if (!is_copy()) {
    // A restore that changed nothing has filled the holes too. Without the witness, it may have changed much.
    const std::span<std::byte> unused = unused_queues();
    if (witness_.uses() != 0 && !unused.empty() && uncommitted_bytes(unused) == 0 &&
        file_.lock_alone(path) == F_UNLCK)
      make_holes();
    // Also before the first seal, which would turn what an earlier release has filled into a sign.
    if (filled_unwitnessed()) std::ignore = give_back(guard_);
    return true;
  }
  // Whoever has the file open has been through this.
  if (const short rival = file_.lock_alone(path); rival != F_UNLCK) return rival == F_RDLCK;
  if (!is_copy()) return true;
  if (!commit_records()) throw_errno("cannot open " + path.string(), errno);
  if (std::ranges::any_of(presences, is_held) || overtaken()) {
    throw Error(path.string() +
                " is a copy that was made while its domain was in use, so it may be torn; remove it");
  }
  if (!commit_contents()) throw_errno("cannot open " + path.string(), errno);
  take_identity();
  return true;
}

// Marks the seal as broken if the file's contents have been replaced. It takes no lock, so that an opener
// that is paused here holds up no other. What it sees counts only if nobody has had the domain open
// meanwhile. A place that is held is no sign by itself: the kernel marks none after an exec, or after the OOM
// reaper.
void Segment::notice_restore(const std::filesystem::path& path) const {
  const DomainId id = holdings.header->id;
  const std::uint64_t seal = holdings.header->seal.load();
  if (file_.in_use(path)) return;
  Word& openings = tracking.header->processes;
  if (!commit(&openings, sizeof openings) || !commit(holdings.cores.data(), sizeof(CoreRecord)))
    throw_errno("cannot open " + path.string(), errno);
  const std::uint64_t before = openings.load();
  if (file_.in_use(path)) return;
  const bool emptied = seal == sealed(id) && seal_is_gone(path);
  const bool restored =
      emptied || overtaken() || went_back() || (written_over() && std::ranges::any_of(presences, is_held));
  if (!restored || openings.load() != before) return;
  // Where such a restore has skipped the backup's zeros, later bytes remain.
  if (!emptied && seal == sealed(id) &&
      uncommitted_bytes({base_, offset_of(heap.data())}) > uncommitted_bytes(guard_) &&
      holdings.header->seal.load() == seal) {
    throw Error(path.string() + " has had a copy written over parts of it, so it may be torn; remove it");
  }
  swap_if(holdings.header->seal, seal, broken(id));
}

bool Segment::seal_is_gone(const std::filesystem::path& path) const {
  const struct stat before = file_.examine(path);
  const std::optional<off_t> offset = seal_offset(before);
  if (!offset) return false;
  const auto piece = static_cast<off_t>(holdings.header->seal_tests.fetch_add(1) % kSealPieces);
  if (allocate_piece(file_.get(), *offset, piece))
    return (file_.examine(path).st_blocks - before.st_blocks) * 512 >= kSealPieceBytes;
  throw_errno("cannot tell whether " + path.string() + " is a restored copy", errno);
}

// A segment that cannot be sealed now is sealed by a later opener. Other file systems may drop the blocks.
void Segment::seal(const std::filesystem::path& path) const {
  const DomainId id = holdings.header->id;
  const std::uint64_t found = holdings.header->seal.load();
  if (found == sealed(id) || found == broken(id)) return;
  const std::optional<off_t> offset = seal_offset(file_.examine(path));
  struct statfs system {};
  if (!offset || fstatfs(file_.get(), &system) != 0 ||
      (system.f_type != TMPFS_MAGIC && system.f_type != EXT4_SUPER_MAGIC))
    return;
  for (off_t piece = 0; piece < kSealPieces; ++piece) {
    if (!allocate_piece(file_.get(), *offset, piece)) return;
  }
  swap_if(holdings.header->seal, found, sealed(id));
}

bool Segment::overtaken() const noexcept {
  const std::uint64_t at_end = holdings.cores[0].uses.load();
  return at_end > header->uses.load();
}

// The witness is read first, since it is written last.
bool Segment::went_back() const {
  if (const std::uint64_t witnessed = witness_.uses(); witnessed > header->uses.load()) return true;
  return witness_.saw_end([&](Witness::Stay stay) {
    const auto id = static_cast<ActorId>(stay.life & kActorMask);
    if (stay.domain != holdings.header->id.words[1] || index_of(id) >= presences.size()) return false;
    Presence& presence = presences[index_of(id)];
    const bool alive = !owner_died(presence);
    const Life life{presence.life.load()};
    return alive && life.phase() == Life::Phase::present && life.token(id) == stay.life;
  });
}

// Whether a file with no witness has been written from outside since it was last opened. No mapping with a
// guard can fill that page, even if it is locked, and each opener makes it a hole again. A huge page can
// cover it, but not the unused queues too. Only the file systems that take a seal are known to report their
// holes.
bool Segment::written_over() const noexcept {
  return holdings.header->seal.load() == sealed(holdings.header->id) && filled_unwitnessed();
}

bool Segment::filled_unwitnessed() const noexcept {
  const std::span<std::byte> unused = unused_queues();
  return witness_.uses() == 0 && !guard_.empty() && unused.size() > std::size_t{4} * kSpanBytes &&
         is_filled(guard_) && is_filled(unused);
}

// False if the call fails.
bool Segment::is_filled(std::span<const std::byte> range) const noexcept {
  const auto first = static_cast<off_t>(offset_of(range.data()));
  return lseek(file_.get(), first, SEEK_HOLE) >= first + static_cast<off_t>(range.size());
}

std::size_t Segment::ready_queues() const noexcept {
  return std::min(header->queues_used.load() + spare_queues(QueueUse::owning), queues.size());
}

std::span<std::byte> Segment::unused_queues() const noexcept {
  const std::size_t first = round_up(offset_of(queues.data() + ready_queues()), kPageBytes);
  const std::size_t end = offset_of(queues.data() + queues.size()) / kPageBytes * kPageBytes;
  return {base_ + first, first < end ? end - first : 0};
}

// notice_restore() needs holes, to tell whether a later restore has skipped any zeros. The caller has the
// file locked against all others.
void Segment::make_holes() const noexcept {
  if (const std::span<std::byte> unused = unused_queues(); !unused.empty()) std::ignore = give_back(unused);
}

// Copying may have turned pages of zeros into holes, or the reverse.
bool Segment::commit_contents() {
  Heap contents(*this);
  const std::size_t owners = std::min<std::size_t>(holdings.header->owner_records_used, kOwnerRecords);
  make_holes();
  return commit(queues.data(), ready_queues() * sizeof(Queue)) &&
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

// The stamp comes last, so that a process that is killed here leaves the work to the next.
void Segment::take_identity() {
  DomainId id;
  if (TEMP_FAILURE_RETRY(getrandom(&id, sizeof id, 0)) != sizeof id)
    throw_errno("cannot make the domain's id", errno);
  const FileStamp own = stamp();
  // Past every count that the file has had, whether or not this process can reach the witness.
  raise(header->uses, static_cast<std::uint64_t>(now().time_since_epoch().count()));
  holdings.header->id = id;
  compiler_fence();
  holdings.header->stamp = own;
}

}  // namespace gracetree::host
