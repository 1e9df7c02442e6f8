// The format is that of etcd's walpb and raftpb packages. A file is a run of frames: a 64-bit word with the
// record's length in its low 56 bits and the padding in its top byte, then the record, then the padding. A
// record's CRC-32C covers its data and that of every record before it.
#include "cluster/etcd/wal.hpp"

#include <fcntl.h>

#include <array>
#include <boost/crc.hpp>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <set>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {
namespace {

enum RecordType : std::uint64_t { kMetadata = 1, kEntry = 2, kHardState = 3, kCrc = 4, kSnapshot = 5 };
constexpr std::uint64_t kConfChangeEntry = 1;
constexpr std::uint64_t kAddVoter = 0;
constexpr int kPaddingShift = 56;
constexpr std::uint64_t kPadded = 0x80;

/// A message whose fields are numbered 1 to 4, with at most one of them bytes. All that matter here are.
struct Message {
  std::array<std::uint64_t, 5> number{};
  std::string_view bytes;
};

Message decode(std::string_view bytes) {
  Message message;
  for (protozero::pbf_reader reader(bytes.data(), bytes.size()); reader.next();) {
    if (reader.wire_type() == protozero::pbf_wire_type::length_delimited) {
      const auto view = reader.get_view();
      message.bytes = {view.data(), view.size()};
    } else if (reader.wire_type() == protozero::pbf_wire_type::varint && reader.tag() < message.number.size()) {
      const auto tag = reader.tag();
      message.number[tag] = reader.get_uint64();
    } else {
      reader.skip();
    }
  }
  return message;
}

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
    const auto [number, bytes] = decode(data);
    if (type == kMetadata) {
      member = number[1];
    } else if (type == kHardState) {
      term = number[1];
      vote = number[2];
      summary.committed = number[3];
    } else if (type == kSnapshot) {
      summary.end = std::max(summary.end, LogEnd{number[2], number[1]});
    } else if (type == kEntry) {
      summary.end = {number[2], number[3]};  // An entry replaces any at or after its index.
      if (number[1] != kConfChangeEntry) return;
      const auto change = decode(bytes).number;
      if (change[2] == kAddVoter && change[3] == member) summary.made_voter = true;
    }
  }

  /// Only the last file can be torn, and etcd checks the others itself when it starts.
  void read(const fs::path& file, bool last) {
    const auto contents = read_file(file);
    std::string_view in = contents;
    last_file = file;
    valid_bytes = 0;
    try {
      while (!in.empty()) {
        const auto word = take<std::uint64_t>(in);
        if (word == 0) return;
        const auto record = decode(take_bytes(in, word & ((std::uint64_t{1} << kPaddingShift) - 1)));
        take_bytes(in, (word >> kPaddingShift) & 7);
        const auto type = record.number[1];
        if (last && type != kCrc && extend_crc(crc, record.bytes) != record.number[2]) return;
        note(type, record.bytes);
        crc = static_cast<std::uint32_t>(record.number[2]);
        valid_bytes = contents.size() - in.size();
      }
    } catch (const std::exception&) {
      if (!last) throw Error(file.string() + " is damaged");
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
  std::string state;
  protozero::pbf_writer state_writer(state);
  state_writer.add_uint64(1, std::max(found.term, end.term));
  state_writer.add_uint64(2, found.term >= end.term ? found.vote : 0);
  state_writer.add_uint64(3, end.index);

  std::string record;
  protozero::pbf_writer record_writer(record);
  record_writer.add_uint64(1, kHardState);
  record_writer.add_uint32(2, extend_crc(found.crc, state));
  record_writer.add_bytes(3, state);

  const std::uint64_t padding = (8 - record.size() % 8) % 8;
  const std::uint64_t word = record.size() | (padding != 0 ? (kPadded | padding) << kPaddingShift : 0);
  const File file(found.last_file, O_WRONLY);
  file.truncate(found.valid_bytes);
  file.write_at(found.valid_bytes, pack(word) + record + std::string(padding, '\0'));
  file.sync();
}

}  // namespace gracetree::cluster::etcd
