#include "cluster/store/lone/record_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>

#include "cluster/io/bytes.hpp"
#include "cluster/protocol/long_bytes.hpp"

namespace gracetree::cluster::lone {
namespace {

/// A record is its checksum, its commit, a word with the size of its piece and these flags, and the piece.
constexpr std::uint32_t kHasEarlierPiece = 1U << 31;
constexpr std::uint32_t kHasLaterPiece = 1U << 30;
constexpr std::size_t kChecksumBytes = sizeof(std::uint64_t);
constexpr std::size_t kHeaderBytes = kChecksumBytes + sizeof(Commit) + sizeof(std::uint32_t);
/// This much of a segment is left empty, if filling it would cost a commit a second flush.
constexpr std::uint64_t kMostSkippedBytes = 128 << 10;
/// The next segment is written while the active one's second quarter fills. Commits queue behind each piece,
/// so a writer that is ahead of that rests between pieces.
constexpr double kQuarter = 0.25;
constexpr std::chrono::milliseconds kRestBetweenPieces{4};

/// The segment's number makes void the records of a file's earlier use.
std::uint64_t checksum_of(std::string_view record, const SegmentName& segment) {
  record.remove_prefix(kChecksumBytes);
  return XXH3_64bits_withSeed(record.data(), record.size(), segment.salt + segment.number);
}

std::string encode_record(Commit commit, std::string_view piece, std::uint32_t flags,
                          const SegmentName& segment) {
  auto record = pack(std::uint64_t{0}, commit, static_cast<std::uint32_t>(piece.size()) | flags);
  protocol::reserve_long(record, record.size() + piece.size());
  record += piece;
  record.replace(0, kChecksumBytes, pack(checksum_of(record, segment)));
  return record;
}

struct Record {
  Commit commit = 0;
  std::string_view bytes;
  bool has_earlier_piece = false;
  bool has_later_piece = false;
};

/// The record that `in` begins with, if that is whole and its commit is from `least` to `most`.
std::optional<Record> parse_record(std::string_view in, const SegmentName& segment, Commit least,
                                   Commit most) {
  if (in.size() < kHeaderBytes) return std::nullopt;
  auto rest = in;
  const auto checksum = take<std::uint64_t>(rest);
  const auto commit = take<Commit>(rest);
  const auto word = take<std::uint32_t>(rest);
  const std::uint32_t size = word & ~(kHasEarlierPiece | kHasLaterPiece);
  if (commit < least || commit > most || size > rest.size()) return std::nullopt;
  const Record record{commit, in.substr(0, kHeaderBytes + size), (word & kHasEarlierPiece) != 0,
                      (word & kHasLaterPiece) != 0};
  return checksum == checksum_of(record.bytes, segment) ? std::optional(record) : std::nullopt;
}

Location locate(const SegmentName& segment, std::uint64_t offset, std::size_t bytes) {
  return {segment.number, static_cast<std::uint32_t>(offset), static_cast<std::uint32_t>(bytes)};
}

}  // namespace

RecordLog::RecordLog(const fs::path& path, const Visit& visit) : folder_(path) {
  Location damage;
  Pieces pieces;
  for (const SegmentName& name : folder_.segments()) {
    if (const auto offset = scan(name, pieces, visit)) damage = locate(name, *offset, kSectorPayload);
  }
  damaged_through_ = damage.segment;
  if (const auto missing = folder_.last_missing();
      missing >= last_body_.segment || folder_.segments().empty())
    throw Malformed(
        fmt::format("segment {} of {} is missing, and may hold the latest changes", missing, path.string()));
  const auto is_past_a_gap = [this](const auto& newest) { return newest.second > last_commit_ + 1; };
  const auto end_of = [](Location each) { return std::pair(each.segment, each.offset + each.bytes); };
  if (end_of(damage) > end_of(last_body_end_) || ends_in_broken_body_ ||
      std::ranges::any_of(newest_sectors_, is_past_a_gap) ||
      last_body_.segment < folder_.segments().front().number)
    throw Malformed(path.string() + " is damaged in both copies, where it may hold the latest changes");
}

std::optional<std::uint64_t> RecordLog::scan(const SegmentName& name, Pieces& pieces, const Visit& visit) {
  const Sectors sectors = Segment(folder_.path(), name, O_RDONLY).read_all();
  if (sectors.copies_differ) unmended_.push_back(name);
  newest_sectors_[name.number] = std::ranges::max(sectors.commits).value_or(0);
  const std::string_view payload = sectors.payload;
  for (std::size_t offset = 0; offset < payload.size();) {
    const std::size_t sector = offset / kSectorPayload;
    const Commit written_by = sectors.commits[sector].value_or(0);
    if (written_by <= last_commit_) {
      offset = (sector + 1) * kSectorPayload;
    } else if (const auto record = parse_record(payload.substr(offset), name, last_commit_ + 1, written_by)) {
      last_ = locate(name, offset, record->bytes.size());
      offset += record->bytes.size();
      if (record->commit != last_commit_ + 1) pieces = {};
      if (!record->has_earlier_piece) pieces = {record->commit, last_};
      last_commit_ = record->commit;
      ends_in_broken_body_ = pieces.first == 0;
      if (ends_in_broken_body_) continue;
      pieces.body += record->bytes.substr(kHeaderBytes);
      if (record->has_later_piece) continue;
      visit(pieces.first, pieces.location, pieces.body);
      last_body_ = std::exchange(pieces, {}).location;
      last_body_end_ = last_;
    } else {
      ++offset;  // Past damage, the next record may begin anywhere.
    }
  }
  std::optional<std::uint64_t> damage;
  for (std::size_t sector = 0; sector < sectors.commits.size(); ++sector) {
    if (!sectors.commits[sector]) damage = sector * kSectorPayload;
  }
  return damage;
}

std::size_t RecordLog::resume() {
  folder_.tidy();
  std::size_t damaged = 0;
  for (const SegmentName& name : std::exchange(unmended_, {}))
    damaged += Segment(folder_.path(), name, O_RDWR).mend();
  // The next record gets the number of the torn one, and their sectors must not be mixed up.
  for (const auto& [segment, newest] : std::exchange(newest_sectors_, {})) {
    const std::uint64_t used = segment == last_.segment ? last_.offset + last_.bytes : 0;
    if (newest > last_commit_)
      Segment(folder_.path(), name_of(segment), O_RDWR).erase_torn(used, last_commit_);
  }

  // The last record may be only in the page cache, and after a failed flush the kernel takes it for written.
  Segment& active = active_.emplace(folder_.path(), name_of(last_.segment), O_RDWR);
  const std::string kept = active.read(0, last_.offset + last_.bytes);
  const auto record = std::string_view(kept).substr(last_.offset);
  if (last_commit_ != 0 && !parse_record(record, active.name(), last_commit_, last_commit_))
    throw Error(folder_.path().string() + " changed while it was read");
  active.continue_after(std::string_view(kept).substr(0, last_.offset));
  active.append(record, last_commit_);
  flush();
  background_.emplace("gt-segments", 1);
  return damaged;
}

const SegmentName& RecordLog::name_of(std::uint64_t segment) const {
  const auto found = std::ranges::lower_bound(folder_.segments(), segment, {}, &SegmentName::number);
  if (found == folder_.segments().end() || found->number != segment)
    throw Error(fmt::format("segment {} has gone from {}", segment, folder_.path().string()));
  return *found;
}

std::optional<std::string> RecordLog::read(Location location) {
  std::string body;
  for (std::optional<Commit> next;;) {
    if (next && !std::ranges::binary_search(folder_.segments(), location.segment, {}, &SegmentName::number))
      break;
    const Segment segment(folder_.path(), name_of(location.segment), O_RDONLY);
    const auto bytes = segment.read(location.offset, next ? segment.capacity() : location.bytes);
    const auto record = parse_record(bytes, segment.name(), next.value_or(1), next.value_or(last_commit_));
    if (!record || record->has_earlier_piece != next.has_value()) break;
    body += record->bytes.substr(kHeaderBytes);
    if (!record->has_later_piece) return body;
    next = record->commit + 1;
    location = {.segment = location.segment + 1};
  }
  damaged_through_ = std::max(damaged_through_, location.segment);
  return std::nullopt;
}

Location RecordLog::append(std::string_view body) {
  const auto room = [this] { return active_.value().capacity() - active_.value().end(); };
  for (std::uint32_t flags = 0;; flags = kHasEarlierPiece) {
    if (room() < std::min(kHeaderBytes + body.size(), kMostSkippedBytes)) move_to_next_segment();
    const auto piece = take_bytes(body, std::min(body.size(), room() - kHeaderBytes));
    Segment& active = active_.value();
    last_ = locate(active.name(), active.end(), kHeaderBytes + piece.size());
    if (flags == 0) last_body_ = last_;
    if (!body.empty()) flags |= kHasLaterPiece;
    ++last_commit_;
    active.append(encode_record(last_commit_, piece, flags, active.name()), last_commit_);
    if (body.empty()) return last_body_;
  }
}

void RecordLog::flush() {
  active_.value().flush();
  if (!active_.value().is_in(folder_.path()))
    throw Malformed(fmt::format("a file of {} was deleted or replaced", folder_.path().string()));
  flushed_ = last_commit_;
}

void RecordLog::require_spare_segment() {
  const std::uint64_t next = active_.value().name().number + 1;
  spare_due_ = 1;
  if (folder_.segments().back().number < next && next_folder_.valid()) folder_ = next_folder_.get();
  if (folder_.segments().back().number < next) folder_.add();
}

void RecordLog::move_to_next_segment() {
  require_spare_segment();
  const std::uint64_t next = active_.value().name().number + 1;
  if (flushed_ != last_commit_) flush();
  active_.emplace(folder_.path(), name_of(next), O_RDWR);
}

void RecordLog::keep_from(std::uint64_t segment, std::uint64_t spare_bytes) {
  const Segment& active = active_.value();
  const double filled = static_cast<double>(active.end()) / static_cast<double>(active.capacity());
  spare_due_ = (filled - kQuarter) / kQuarter;
  if (next_folder_.valid()) {
    if (next_folder_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    folder_ = next_folder_.get();
  }
  const std::uint64_t oldest = folder_.segments().front().number;
  const std::uint64_t spare = folder_.segments().back().number - active.name().number;
  if (const auto first = std::min(segment, last_body_.segment); first > oldest) {
    const std::uint64_t most = std::max<std::uint64_t>(1, spare_bytes / SegmentFolder::kFullFileBytes);
    const auto reused = damaged_through_ >= oldest ? 0 : most - std::min(spare, most);
    change_folder_in_background([=](SegmentFolder& folder) { folder.drop_before(first, reused); });
  } else if (spare == 0 && filled > kQuarter && prepared_after_ != active.name().number) {
    prepared_after_ = active.name().number;
    change_folder_in_background([this](SegmentFolder& folder) {
      folder.add([this](double written) {
        if (written > spare_due_) std::this_thread::sleep_for(kRestBetweenPieces);
      });
    });
  }
}

// A change that fails, as on a full disk, stops no commit that still has room.
void RecordLog::change_folder_in_background(std::function<void(SegmentFolder&)> change) {
  const auto task = std::make_shared<std::packaged_task<SegmentFolder()>>(
      [folder = folder_, change = std::move(change)]() mutable {
        try {
          change(folder);
        } catch (const Error&) {
          folder = SegmentFolder(folder.path());
          folder.tidy();
        }
        return folder;
      });
  next_folder_ = task->get_future();
  background_.value().post([task] { (*task)(); });
}

}  // namespace gracetree::cluster::lone
