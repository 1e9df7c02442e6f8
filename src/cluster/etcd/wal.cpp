// The format is that of etcd's walpb and raftpb packages. A file is a run of frames: a 64-bit word with the
// record's length in its low 56 bits and the padding in its top byte, then the record, then the padding. A
// record's CRC-32C covers its data and that of every record before it.
#include "cluster/etcd/wal.hpp"

#include <fcntl.h>

#include <boost/crc.hpp>
#include <set>

#include "cluster/etcd/protobuf.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {
namespace {

enum RecordType : std::uint64_t { kMetadata = 1, kEntry = 2, kHardState = 3, kCrc = 4, kSnapshot = 5 };
constexpr std::uint64_t kConfChangeEntry = 1;
constexpr std::uint64_t kAddVoter = 0;
constexpr int kPaddingShift = 56;
constexpr std::uint64_t kPadded = 0x80;

struct Record {
  enum : std::uint32_t { kType = 1, kChecksum = 2, kData = 3 };
};
struct Metadata {
  enum : std::uint32_t { kMember = 1 };
};
struct HardState {
  enum : std::uint32_t { kTerm = 1, kVote = 2, kCommit = 3 };
};
struct Snapshot {
  enum : std::uint32_t { kIndex = 1, kTerm = 2 };
};
struct Entry {
  enum : std::uint32_t { kType = 1, kTerm = 2, kIndex = 3, kData = 4 };
};
struct ConfChange {
  enum : std::uint32_t { kType = 2, kMember = 3 };
};

std::uint32_t extend_crc(std::uint32_t crc, std::string_view bytes) {
  // Boost takes the running remainder with its bits in the other order.
  std::uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder |= ((~crc >> bit) & 1U) << (31 - bit);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> castagnoli(remainder);
  castagnoli.process_bytes(bytes.data(), bytes.size());
  return castagnoli.checksum();
}

struct Scan {
  WalSummary summary;
  std::uint64_t member = 0;
  std::uint64_t term = 0;
  std::uint64_t vote = 0;
  std::uint32_t crc = 0;
  fs::path last_file;
  std::uint64_t valid_bytes = 0;  // Of last_file.

  void note(std::uint64_t type, std::string_view data) {
    if (type == kMetadata) {
      member = number_at(data, Metadata::kMember);
    } else if (type == kHardState) {
      term = number_at(data, HardState::kTerm);
      vote = number_at(data, HardState::kVote);
      summary.committed = number_at(data, HardState::kCommit);
    } else if (type == kSnapshot) {
      summary.end =
          std::max(summary.end, LogEnd{number_at(data, Snapshot::kTerm), number_at(data, Snapshot::kIndex)});
    } else if (type == kEntry) {
      // An entry replaces any at or after its index.
      summary.end = {number_at(data, Entry::kTerm), number_at(data, Entry::kIndex)};
      if (number_at(data, Entry::kType) != kConfChangeEntry) return;
      const auto change = bytes_at(data, Entry::kData);
      summary.made_voter |= number_at(change, ConfChange::kType) == kAddVoter &&
                            number_at(change, ConfChange::kMember) == member;
    }
  }

  /// Only the last file can be torn, and etcd checks the others itself when it starts.
  void read(const fs::path& file, bool last) {
    const File contents(file, O_RDONLY);
    const auto size = contents.size();
    last_file = file;
    valid_bytes = 0;
    try {
      while (valid_bytes < size) {
        const auto head = contents.read_at(valid_bytes, sizeof(std::uint64_t));
        std::string_view in = head;
        const auto word = take<std::uint64_t>(in);
        if (word == 0) return;
        const auto length = word & ((std::uint64_t{1} << kPaddingShift) - 1);
        const auto end = valid_bytes + head.size() + length + ((word >> kPaddingShift) & 7);
        if (end > size) throw Malformed("it ends too soon");
        const auto record = contents.read_at(valid_bytes + head.size(), length);
        const auto type = number_at(record, Record::kType);
        const auto data = bytes_at(record, Record::kData);
        const auto recorded_crc = static_cast<std::uint32_t>(number_at(record, Record::kChecksum));
        if (last && type != kCrc && extend_crc(crc, data) != recorded_crc) return;
        note(type, data);
        crc = recorded_crc;
        valid_bytes = end;
      }
    } catch (const Malformed&) {
      if (!last) throw Malformed(file.string() + " is cut short");
    } catch (const protozero::exception&) {
      if (!last) throw Malformed(file.string() + " is damaged");
    }
  }
};

Scan scan(const fs::path& data_directory) {
  std::set<fs::path> files;
  const auto folder = data_directory / "member/wal";
  if (fs::is_directory(folder)) {
    for (const auto& entry : fs::directory_iterator(folder)) {
      if (entry.path().extension() == ".wal") files.insert(entry.path());
    }
  }
  Scan result;
  for (const auto& file : files) result.read(file, file == *files.rbegin());
  return result;
}

}  // namespace

WalSummary read_wal(const fs::path& data_directory) { return scan(data_directory).summary; }

void commit_whole_wal(const fs::path& data_directory) {
  const auto found = scan(data_directory);
  const auto end = found.summary.end;
  const auto state = field(HardState::kTerm, std::max(found.term, end.term)) +
                     field(HardState::kVote, found.term >= end.term ? found.vote : 0) +
                     field(HardState::kCommit, end.index);
  const auto record = field(Record::kType, kHardState) +
                      field(Record::kChecksum, extend_crc(found.crc, state)) + field(Record::kData, state);
  const std::uint64_t padding = (8 - record.size() % 8) % 8;
  const std::uint64_t word = record.size() | (padding != 0 ? (kPadded | padding) << kPaddingShift : 0);
  const File file(found.last_file, O_WRONLY);
  file.truncate(found.valid_bytes);
  file.write_at(found.valid_bytes, pack(word) + record + std::string(padding, '\0'));
  file.sync();
}

}  // namespace gracetree::cluster::etcd
