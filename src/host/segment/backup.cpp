// Exporting a closed domain, and making a new domain of an export or of a copy that the operator vouches for.
//
// The exporter holds the lock that every opener needs, so nothing changes while it reads. The importer builds
// an unnamed file and links it into place whole. Either may be killed at any point, and leaves no domain or
// export that is half made.
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "host/read/door.hpp"
#include "host/recovery/roster.hpp"
#include "host/segment/directory.hpp"
#include "host/segment/export_file.hpp"

namespace gracetree::host {
namespace {

namespace fs = std::filesystem;

static_assert(kExportPageBytes == kPageBytes);

using Page = std::array<std::byte, kPageBytes>;

std::size_t read_fully(const SegmentFile& file, const fs::path& path, std::span<std::byte> buffer) {
  std::size_t done = 0;
  for (ssize_t got = 1; got != 0 && done < buffer.size(); done += static_cast<std::size_t>(got)) {
    got = TEMP_FAILURE_RETRY(read(file.get(), &buffer[done], buffer.size() - done));
    if (got < 0) throw_errno("cannot read " + path.string(), errno);
  }
  return done;
}

void write_fully(const SegmentFile& file, const fs::path& path, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t put = TEMP_FAILURE_RETRY(write(file.get(), bytes.data(), bytes.size()));
    if (put < 0) throw_errno("cannot write " + path.string(), errno);
    bytes = bytes.subspan(static_cast<std::size_t>(put));
  }
}

void seek(const SegmentFile& file, const fs::path& path, std::uint64_t offset) {
  if (lseek(file.get(), static_cast<off_t>(offset), SEEK_SET) < 0)
    throw_errno("cannot seek in " + path.string(), errno);
}

// Visits each page below `length` that is not all zeros. Reading through a mapping would fill the holes.
void for_each_page(const SegmentFile& file, const fs::path& path, std::uint64_t length,
                   const std::function<void(std::uint64_t, ExportPage)>& visit) {
  const auto page = std::make_unique<Page>();
  for (std::uint64_t offset = 0;; offset += kPageBytes) {
    const off_t data = lseek(file.get(), static_cast<off_t>(offset), SEEK_DATA);
    if (data < 0 && errno == ENXIO) return;
    if (data < 0) throw_errno("cannot seek in " + path.string(), errno);
    offset = static_cast<std::uint64_t>(data) / kPageBytes * kPageBytes;
    if (offset >= length) return;
    seek(file, path, offset);
    std::ranges::fill(std::span(*page).subspan(read_fully(file, path, *page)), std::byte{0});
    if ((*page)[0] != std::byte{0} || std::memcmp(page->data(), &(*page)[1], kPageBytes - 1) != 0)
      visit(offset, *page);
  }
}

// So that a slip of the operator's destroys nothing, least of all a segment.
void require_replaceable(const fs::path& path) {
  SegmentFile file;
  file.reset(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (file.get() < 0 && errno == ENOENT) return;
  if (file.get() < 0) throw_errno("cannot replace " + path.string(), errno);
  std::array<char, kExportMagic.size()> magic = kExportMagic;  // which an empty file leaves
  if (S_ISREG(file.examine(path).st_mode)) {
    read_fully(file, path, std::as_writable_bytes(std::span(magic)));
    if (magic == kExportMagic) return;
  }
  throw Error(path.string() + " exists and is not an export, so it is not replaced");
}

// Puts what `fill` writes in the path's place, whole and flushed, or not at all.
void replace_file(const fs::path& path, const std::function<void(const SegmentFile&)>& fill) {
  std::string partial = path.string() + ".partial-XXXXXX";
  SegmentFile file;
  file.reset(mkostemp(partial.data(), O_CLOEXEC));
  if (file.get() < 0) throw_errno("cannot create " + path.string(), errno);
  try {
    fill(file);
    if (fsync(file.get()) != 0 || rename(partial.c_str(), path.c_str()) != 0)
      throw_errno("cannot write " + path.string(), errno);
  } catch (...) {
    unlink(partial.c_str());
    throw;
  }
  file.reset(open((path.parent_path() / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (file.get() < 0 || fsync(file.get()) != 0)
    throw_errno("cannot flush the folder of " + path.string(), errno);
}

template <class T>
void clear(T& record) noexcept {
  std::memset(static_cast<void*>(&record), 0, sizeof record);
}

}  // namespace

void Segment::export_to(const fs::path& path, const fs::path& target, Options options) {
  options.create = options.housekeeping = false;
  const Segment segment(path, options);
  if (!is_soon_alone(
          [&] { return segment.file_.lock_alone(path) == F_UNLCK && !segment.file_.in_use(path); }))
    throw Error(path.string() + " is in use; stop every process that has it open, then export it");
  require_replaceable(target);
  replace_file(target, [&](const SegmentFile& file) {
    ExportWriter writer([&](std::span<const std::byte> bytes) { write_fully(file, target, bytes); },
                        segment.bytes_);
    for_each_page(segment.file_, path, segment.bytes_,
                  [&](std::uint64_t offset, ExportPage page) { writer.add(offset, page); });
    writer.finish();
  });
}

void Segment::import_from(const fs::path& source, const fs::path& path, const Options& options,
                          bool may_be_copy) {
  const std::string taken = "there is already a domain at " + path.string() + "; remove it first";
  if (struct stat status{}; lstat(path.c_str(), &status) == 0) throw Error(taken);
  plug_closed_streams();
  Segment segment(path.parent_path(), options, Unopened{});
  segment.make_unnamed(path, options);
  segment.fill_from(source, path, may_be_copy);
  segment.map(segment.read_shape(source));
  std::ignore = segment.upgrade(path, Origin::copy);  // which nobody can keep from an unnamed file
  segment.require_finished(source);
  segment.take_over(path);
  segment.lay_tripwire(path);
  if (segment.file_.link_as(path)) return;
  if (errno == EEXIST) throw Error(taken);
  throw_errno("cannot create " + path.string(), errno);
}

void Segment::fill_from(const fs::path& source, const fs::path& path, bool may_be_copy) const {
  SegmentFile input;
  input.reset(open(source.c_str(), O_RDONLY | O_CLOEXEC));
  if (input.get() < 0) throw_errno("cannot open " + source.string(), errno);
  std::size_t pages = 0;
  const auto store = [&](std::uint64_t offset, ExportPage page) {
    if (pages++ % (kSpanBytes / kPageBytes) == 0 && memory_limits_.room() < kSpanBytes)
      throw_errno("cannot create " + path.string(), ENOMEM);
    seek(file_, path, offset);
    write_fully(file_, path, page);
  };
  if (may_be_copy && input.shape(source)) {
    if (!is_soon_alone([&] { return !input.in_use(source); }))
      throw Error(source.string() + " is the segment of a domain that is in use");
    const auto length = static_cast<std::size_t>(input.examine(source).st_size);
    file_.resize(round_up(length, kPageBytes));
    for_each_page(input, source, length, store);
    file_.resize(length);
    return;
  }
  ExportReader reader([&](std::span<std::byte> buffer) { return read_fully(input, source, buffer); },
                      source.string());
  file_.resize(reader.length() + kHoleBytes);
  const auto page = std::make_unique<Page>();
  while (const std::optional<std::uint64_t> offset = reader.next(*page)) store(*offset, *page);
}

// For a process that has the file to itself. One that is killed here leaves a known copy.
void Segment::take_over(const fs::path& path) {
  holdings.header->tripwire.store(kBrokenTripwire);
  raise(front_->openings, back_->openings.load());
  front_->old_finished_opening = front_->old_closed_after = 0;
  holdings.header->open_tripwire_tests.store(0);
  file_.resize(length_after(0));
  if (!commit_contents()) throw_errno("cannot take the memory for " + path.string(), errno);
  forget_processes();
  forget_machine();
  take_identity();
  name_both_ends();
  Heap contents(*this);
  Directory(*this, contents).reuse_locks_region();
}

// Every thread that the bytes name has ended, and its id may be another's by now. The dead are adopted later,
// as usual. No cluster waits for a copy's readers, so a member's admits none.
void Segment::forget_processes() noexcept {
  for (Futex& word : sentinels_) word.store(0, kRelaxed);
  for (Presence& presence : presences) {
    if (const Life life{presence.life.load()}; life.phase() == Life::Phase::present)
      presence.life.store(life.in(Life::Phase::dead).bits());
    presence.turnstile.store(0);
    make_robust(presence.mutex);
  }
  Word& membership = tracking.header->membership;
  if (Door::decode(membership.load()).state == Membership::State::joined)
    membership.store(Door::encode({Membership::State::joining}));
}

// Another boot's times may lie far ahead, and would hold up frees until then.
void Segment::forget_machine() {
  clear(header->reaping);
  for (std::atomic<Instant>* time :
       {&header->normal_starts, &header->expedited_starts, &header->next_roll_call, &header->unused_since,
        &holdings.header->next_sweep, &tracking.header->polled_until})
    time->store({});
  for (PlaceRecord& place : tracking.places) place.late_since = place.next_hurry = Instant{};
  for (Queue& queue : queues.first(header->queues_used.load())) queue.sample_position.store(0);
  for (CoreRecord& core : holdings.cores) clear(core);
  rank_cores(cores_in_topology_order());
  front_->shape.boot = header->shape.boot = boot_id();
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
  const std::size_t groups =
      pins.header != nullptr ? std::min<std::size_t>(pins.header->committed, kPinGroups) : 0;
  return commit(queues.data(), ready * sizeof(Queue)) &&
         (groups == 0 || commit(pins.groups.data(), groups * sizeof(PinGroup))) &&
         commit(holdings.owners.data(), owners * sizeof(OwnerRecord)) && contents.commit_spans() &&
         Directory(*this, contents).commit_regions();
}

}  // namespace gracetree::host
