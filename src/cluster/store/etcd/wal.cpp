// The format is that of etcd's walpb and raftpb packages. A file is a run of frames: a 64-bit word with the
// record's length in its low 56 bits and the padding in its top byte, then the record, then the padding. A
// record's CRC-32C covers its data and that of every record before it.
#include "cluster/store/etcd/wal.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <boost/crc.hpp>
#include <fstream>
#include <map>
#include <set>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

enum RecordType : std::uint64_t { kMetadata = 1, kEntry = 2, kHardState = 3, kCrc = 4, kSnapshot = 5 };
constexpr int kPaddingShift = 56;
constexpr std::uint64_t kLengthMask = (std::uint64_t{1} << kPaddingShift) - 1;
constexpr std::uint64_t kPadded = 0x80;
constexpr std::uint64_t kLargestFrame = 64 << 20;  // Twice the largest request.

using raftpb::ConfChange;
using raftpb::Entry;
using raftpb::HardState;
using walpb::Record;

std::uint32_t extend_crc(std::uint32_t crc, std::string_view bytes) {
  // Boost takes the running remainder with its bits in the other order.
  std::uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder |= ((~crc >> bit) & 1U) << (31 - bit);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> castagnoli(remainder);
  castagnoli.process_bytes(bytes.data(), bytes.size());
  return castagnoli.checksum();
}

std::string framed(RecordType type, std::uint32_t crc, std::string_view data) {
  const auto record = field(Record::kType, type) + field(Record::kCrc, crc) + field(Record::kData, data);
  const std::uint64_t padding = (8 - record.size() % 8) % 8;
  const std::uint64_t word = record.size() | (padding != 0 ? (kPadded | padding) << kPaddingShift : 0);
  return pack(word) + record + std::string(padding, '\0');
}

/// What matters of one record.
struct Frame {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  std::uint64_t type = 0;
  std::uint32_t crc = 0;
  LogEnd place;      // Of an entry or a snapshot.
  std::string data;  // Of any other record; of an entry, its change of membership.
};

class FrameReader {
 public:
  FrameReader(const fs::path& path, std::uint64_t offset) : size_(fs::file_size(path)), offset_(offset) {
    in_.rdbuf()->pubsetbuf(buffer_.data(), static_cast<std::streamsize>(buffer_.size()));
    in_.open(path, std::ios::binary);
    if (!in_.seekg(static_cast<std::streamoff>(offset))) throw_errno("open", path);
  }

  /// Empty at the end. Throws Malformed or protozero::exception.
  std::optional<Frame> next() {
    if (offset_ == size_) return std::nullopt;
    auto head = read(sizeof(std::uint64_t));
    const auto word = take<std::uint64_t>(head);
    if (word == 0) return std::nullopt;
    const auto length = word & kLengthMask;
    const auto start = offset_ - sizeof word;
    const auto record = read(length + ((word >> kPaddingShift) & 7)).substr(0, length);
    data_ = bytes_at(record, Record::kData);
    Frame frame{start, offset_ - start, number_at(record, Record::kType),
                static_cast<std::uint32_t>(number_at(record, Record::kCrc))};
    if (frame.type == kSnapshot) {
      frame.place = {number_at(data_, walpb::Snapshot::kTerm), number_at(data_, walpb::Snapshot::kIndex)};
    } else if (frame.type == kEntry) {
      frame.place = {number_at(data_, Entry::kTerm), number_at(data_, Entry::kIndex)};
      if (number_at(data_, Entry::kType) == raftpb::EntryType::kEntryConfChange)
        frame.data = bytes_at(data_, Entry::kData);
    } else {
      frame.data = data_;
    }
    return frame;
  }

  /// Of the last frame.
  [[nodiscard]] std::string_view data() const { return data_; }

 private:
  std::string_view read(std::uint64_t bytes) {
    if (bytes > size_ - offset_) throw Malformed("it ends too soon");
    record_.resize(bytes);
    if (!in_.read(record_.data(), static_cast<std::streamsize>(bytes))) throw Error("cannot read etcd's log");
    offset_ += bytes;
    return record_;
  }

  std::string buffer_ = std::string(1 << 18, '\0');
  std::ifstream in_;
  std::uint64_t size_;
  std::uint64_t offset_;
  std::string record_;
  std::string_view data_;
};

struct WalFile {
  fs::path path;
  std::vector<Frame> frames;

  /// Its name is SEQUENCE-INDEX.wal, and no earlier file has an entry that survives from that index on.
  [[nodiscard]] std::uint64_t first_index() const {
    const auto name = path.stem().string();
    return std::strtoull(name.substr(name.find('-') + 1).c_str(), nullptr, 16);
  }
  [[nodiscard]] std::uint64_t end() const {
    return frames.empty() ? 0 : frames.back().offset + frames.back().size;
  }
};

/// Follows the checksums from frame `sound`, which is not the last.
std::size_t last_sound_frame(const WalFile& file, std::size_t sound) {
  const auto& frames = file.frames;
  FrameReader reader(file.path, frames[sound + 1].offset);
  while (sound + 1 < frames.size() && reader.next() &&
         extend_crc(frames[sound].crc, reader.data()) == frames[sound + 1].crc) {
    ++sound;
  }
  return sound;
}

/// etcd flushes a snapshot's record before it writes another, so only what follows the last such pair can be
/// torn. It checks the rest itself when it starts.
void drop_torn_tail(WalFile& file) {
  auto& frames = file.frames;
  if (frames.size() < 2) return;
  auto sound = frames.size() - 2;
  while (sound > 0 && frames[sound].type != kSnapshot) --sound;
  frames.resize(last_sound_frame(file, sound) + 1);
}

/// Writes that a power loss tore leave sectors unwritten, and a log file is made full of zeros.
bool looks_torn(std::string_view rest, std::uint64_t offset) {
  constexpr std::uint64_t kSector = 512;
  if (rest.size() < sizeof(std::uint64_t)) return true;
  auto head = rest;
  const auto word = take<std::uint64_t>(head);
  const auto size = sizeof word + (word & kLengthMask) + ((word >> kPaddingShift) & 7);
  if (word == 0)
    return rest.substr(0, kSector - offset % kSector).find_first_not_of('\0') == std::string_view::npos;
  // A frame's word lies within one sector, so it is written whole or not at all.
  if (size % sizeof word != 0 || size > kLargestFrame) return false;
  if (size > rest.size()) return true;
  for (std::uint64_t at = sizeof word; at < size;) {
    const auto part = rest.substr(at, std::min(kSector - (offset + at) % kSector, size - at));
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
    at += part.size();
  }
  return false;
}

/// Whether `bytes` hold a snapshot's record and a sound record after it, which shows that they were flushed.
bool holds_flushed_record(std::string_view bytes) {
  const auto record_at = [&](std::size_t& at) {
    auto in = bytes.substr(std::min(at, bytes.size()));
    const auto word = take<std::uint64_t>(in);
    at += sizeof word + (word & kLengthMask) + ((word >> kPaddingShift) & 7);
    return take_bytes(in, word & kLengthMask);
  };
  const auto opening = field(Record::kType, kSnapshot);
  for (std::size_t start = 0; start + 2 * sizeof(std::uint64_t) < bytes.size();
       start += sizeof(std::uint64_t)) {
    if (!bytes.substr(start + sizeof(std::uint64_t)).starts_with(opening)) continue;
    try {
      auto at = start;
      const auto crc = static_cast<std::uint32_t>(number_at(record_at(at), Record::kCrc));
      const auto next = record_at(at);
      const auto data = bytes_at(next, Record::kData);
      if (!data.empty() && extend_crc(crc, data) == number_at(next, Record::kCrc)) return true;
    } catch (const Malformed&) {
      // Those bytes were inside some other record.
    } catch (const protozero::exception&) {
      // Likewise.
    }
  }
  return false;
}

/// Throws Malformed unless all that follows the sound frames of the last file can be a torn write.
void check_tail(const WalFile& wal) {
  constexpr std::size_t kBlock = 256 << 10;
  const File file(wal.path, O_RDONLY);
  std::string rest;
  for (bool written = true; written;) {
    const auto block = file.read_at(wal.end() + rest.size(), kBlock);
    written = block.find_first_not_of('\0') != std::string::npos;
    rest += block;
  }
  if (!looks_torn(rest, wal.end()) || holds_flushed_record(rest))
    throw Malformed(fmt::format("{} is damaged at byte {}", wal.path.string(), wal.end()));
}

WalFile read_frames(const fs::path& path, bool last) {
  WalFile file{path};
  try {
    for (FrameReader reader(path, 0); auto frame = reader.next();) file.frames.push_back(std::move(*frame));
  } catch (const Malformed&) {
    if (!last) throw Malformed(path.string() + " is cut short");
  } catch (const protozero::exception&) {
    if (!last) throw Malformed(path.string() + " is damaged");
  }
  if (!last) return file;
  drop_torn_tail(file);
  check_tail(file);
  return file;
}

fs::path snapshot_path(const fs::path& data_directory, const LogEnd& place) {
  return data_directory / "member/snap" / fmt::format("{:016x}-{:016x}.snap", place.term, place.index);
}

/// Of a snapshot's file. Empty if that is damaged.
std::optional<std::string> membership_in(const fs::path& path) {
  const auto file = read_file(path);
  try {
    const auto snapshot = bytes_at(file, snappb::Snapshot::kData);
    if (snapshot.empty() || extend_crc(0, snapshot) != number_at(file, snappb::Snapshot::kCrc))
      return std::nullopt;
    return std::string(
        bytes_at(bytes_at(snapshot, raftpb::Snapshot::kMetadata), raftpb::SnapshotMetadata::kConfState));
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

bool votes_in_snapshot(const fs::path& path, std::uint64_t member) {
  const auto membership = membership_in(path);
  if (!membership) throw Malformed(path.string() + " is damaged");
  return has_number(*membership, raftpb::ConfState::kVoters, member);
}

/// etcd renames a snapshot's file that it has failed to read, be it only once. A sound one gets its name
/// back.
bool find_snapshot_file(const fs::path& path) {
  if (fs::exists(path)) return true;
  const fs::path renamed = path.string() + ".broken";
  if (!fs::exists(renamed) || !membership_in(renamed)) return false;
  rename_durably(renamed, path);
  return true;
}

/// `file` is the log's first, and ends at `end`. Its metadata may go, since etcd takes any copy of that.
void drop_before(const LogEnd& snapshot, const WalFile& file, std::uint64_t end) {
  std::size_t dropped = 0;
  for (const auto& frame : file.frames) {
    if (frame.type == kEntry ? frame.place.index > snapshot.index : frame.place == snapshot) break;
    ++dropped;
  }
  if (dropped == 0) return;
  const auto& last = file.frames[dropped - 1];
  const auto start = last.offset + last.size;
  replace_file(file.path, framed(kCrc, last.crc, {}) + File(file.path, O_RDONLY).read_at(start, end - start));
}

}  // namespace

std::vector<fs::path> wal_files(const fs::path& data_directory) {
  const auto folder = data_directory / "member/wal";
  std::vector<fs::path> files;
  if (!fs::is_directory(folder)) return files;
  for (const auto& name : list_directory(folder)) {
    if (name.ends_with(".wal")) files.push_back(folder / name);
  }
  return files;
}

// etcd flushes a file's first records before it gives the file, or the first file's folder, its name.
void verify_wal(const fs::path& data_directory) {
  const auto paths = wal_files(data_directory);
  if (paths.empty() && fs::exists(data_directory / "member/wal"))
    throw Malformed(data_directory.string() + " has lost the files of its log");
  for (const auto& path : paths) {
    const WalFile file = read_frames(path, path == paths.back());
    if (file.frames.size() < 2 || last_sound_frame(file, 0) + 1 < file.frames.size())
      throw Malformed(path.string() + " is damaged");
  }
}

struct Wal::Scan {
  std::vector<fs::path> unread;    // The oldest files, in order.
  std::vector<WalFile> files;      // The rest.
  std::optional<LogEnd> snapshot;  // The one that etcd will start from.
  bool lacks_snapshot = false;     // The file of a later one is gone.
  bool starts_empty = false;       // It has every entry since the member began.
  WalSummary summary;
  std::set<std::uint64_t> promoted;
  std::map<std::uint64_t, std::uint64_t> removed_at;  // Members, by the entry's index.
  std::uint64_t member = 0;
  std::uint64_t term = 0;
  std::uint64_t vote = 0;
  std::string metadata;

  explicit Scan(const fs::path& data_directory) {
    const auto folder = data_directory / "member/wal";
    unread = wal_files(data_directory);
    while (!unread.empty() && !reaches_snapshot()) {
      files.insert(files.begin(), read_frames(unread.back(), files.empty()));
      unread.pop_back();
      if (!snapshot) find_snapshot(files.front(), data_directory);
    }
    for (const auto& file : files) {
      for (const auto& frame : file.frames) note(frame);
    }
    // The member's id may come last, since commit_whole() moves it there.
    summary.voter = promoted.contains(member) ||
                    (snapshot && votes_in_snapshot(snapshot_path(data_directory, *snapshot), member));
    // Only a log that can be read from its start, or from its last snapshot, shows that it is a learner's.
    if (lacks_snapshot && (!summary.voter || (!snapshot && !starts_empty)))
      throw Malformed(folder.string() + " follows a snapshot whose file is missing or damaged");
    summary.removed =
        std::ranges::any_of(removed_at, [&](const auto& each) { return each.second == member; });
  }

  [[nodiscard]] bool reaches_snapshot() const {
    return snapshot && files.front().first_index() <= snapshot->index;
  }

  void find_snapshot(const WalFile& file, const fs::path& data_directory) {
    for (auto frame = file.frames.rbegin(); frame != file.frames.rend() && !snapshot; ++frame) {
      if (frame->type != kSnapshot) continue;
      if (frame->place == LogEnd{}) {
        starts_empty = true;
      } else if (find_snapshot_file(snapshot_path(data_directory, frame->place))) {
        snapshot = frame->place;
      } else {
        lacks_snapshot = true;
      }
    }
  }

  void note(const Frame& frame) {
    if (frame.type == kMetadata) {
      metadata = frame.data;
      member = number_at(metadata, etcdserverpb::Metadata::kNodeID);
    } else if (frame.type == kHardState) {
      term = number_at(frame.data, HardState::kTerm);
      vote = number_at(frame.data, HardState::kVote);
      summary.committed = number_at(frame.data, HardState::kCommit);
    } else if (frame.type == kSnapshot) {
      summary.end = std::max(summary.end, frame.place);
    } else if (frame.type == kEntry) {
      summary.end = frame.place;  // An entry replaces any at or after its index.
      removed_at.erase(removed_at.lower_bound(frame.place.index), removed_at.end());
      if (frame.data.empty()) return;
      const auto change = number_at(frame.data, ConfChange::kType);
      const auto subject = number_at(frame.data, ConfChange::kNodeId);
      if (change == raftpb::ConfChangeType::kConfChangeAddNode) promoted.insert(subject);
      if (change == raftpb::ConfChangeType::kConfChangeRemoveNode) removed_at[frame.place.index] = subject;
    }
  }
};

Wal::Wal(const fs::path& data_directory) try : scan_(std::make_shared<Scan>(data_directory)) {
} catch (const protozero::exception&) {
  throw Malformed("the log in " + data_directory.string() + " is damaged");
}

const WalSummary& Wal::summary() const { return scan_->summary; }

// etcd starts from an earlier snapshot if the last is not recorded as committed.
std::vector<fs::path> Wal::spent_files() const {
  const auto& snapshot = scan_->snapshot;
  if (!snapshot || snapshot->index > scan_->summary.committed) return {};
  return scan_->unread;
}

void Wal::commit_whole(std::uint64_t least_term) const {
  const auto& found = *scan_;
  if (found.files.empty() || found.files.back().frames.empty())
    throw Malformed("etcd's newest log file is empty");
  const auto end = found.summary.end;
  const auto term = std::max({found.term, end.term, least_term});
  const auto state = field(HardState::kTerm, term) +
                     field(HardState::kVote, found.term == term ? found.vote : 0) +
                     field(HardState::kCommit, end.index);
  const auto& last = found.files.back();
  const auto crc = extend_crc(last.frames.back().crc, found.metadata);
  const auto added =
      framed(kMetadata, crc, found.metadata) + framed(kHardState, extend_crc(crc, state), state);
  const File file(last.path, O_WRONLY);
  file.truncate(last.end());
  file.write_at(last.end(), added);
  file.sync();

  if (!found.reaches_snapshot() || !found.snapshot) return;
  for (const auto& path : found.unread) fs::remove(path);
  if (!found.unread.empty()) sync_directory(last.path.parent_path());
  const auto& first = found.files.front();
  drop_before(*found.snapshot, first, first.end() + (&first == &last ? added.size() : 0));
}

}  // namespace gracetree::cluster::etcd
