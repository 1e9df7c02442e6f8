#include "classifier/cluster/records/placed_sections.hpp"

#include "classifier/cluster/records/image.hpp"
#include "cluster/files/block_stream.hpp"

namespace gracetree::classifier {
namespace {

// The index is this byte, each section's id and size, and the count of sections. Each number has 8 bytes.
constexpr int kIndexBegins = 0;
constexpr std::streamoff kNumberBytes = 8;

void write_number(std::ostream& out, std::uint64_t number) {
  for (int byte = 0; byte < kNumberBytes; ++byte) out.put(static_cast<char>(number >> 8 * byte));
}

std::uint64_t read_number(std::istream& in) {
  std::uint64_t number = 0;
  for (int byte = 0; byte < kNumberBytes; ++byte) number |= std::uint64_t{in.get() & 0xFFU} << 8 * byte;
  require_format(in.good(), "the index of tables ends early");
  return number;
}

bool seek_from_end(std::istream& in, std::streamoff bytes) {
  return in.rdbuf()->pubseekoff(-bytes, std::ios::end, std::ios::in) != std::streampos(-1);
}

// How far before the end each section begins. The stream is at the count.
std::map<TableId, std::streamoff> read_index(std::istream& in) {
  const std::uint64_t count = read_number(in);
  require_format(count <= kMaxNamedTables, "there are too many tables");
  std::streamoff distance = 1 + static_cast<std::streamoff>(2 * count + 1) * kNumberBytes;
  require_format(seek_from_end(in, distance) && in.get() == kIndexBegins, "the index of tables is not valid");
  std::map<TableId, std::streamoff> sections;
  for (std::uint64_t left = count; left > 0; --left) {
    const auto id = static_cast<TableId>(read_number(in));
    sections[id] = static_cast<std::streamoff>(read_number(in) % (std::uint64_t{1} << 48));
  }
  for (auto section = sections.rbegin(); section != sections.rend(); ++section)
    section->second = distance += section->second;
  return sections;
}

TableList read_list(std::istream& in) {
  TableList list = TableList::read(in);
  require_format(list.layout && list.names.size() == 1 + list.layout->rollouts.size(),
                 "a section is not valid");
  return list;
}

}  // namespace

void write_sections(std::ostream& out, const std::map<TableId, WriteSection>& sections) {
  std::map<TableId, std::uint64_t> sizes;
  for (const auto& [id, write] : sections) {
    cluster::BlockOutput counted([&, &size = sizes[id]](std::string_view block) {
      out << block;
      size += block.size();
    });
    write(counted);
    counted.finish();
  }
  out.put(kIndexBegins);
  for (const auto& [id, size] : sizes) {
    write_number(out, id);
    write_number(out, size);
  }
  write_number(out, sizes.size());
}

void read_sections(std::istream& in, const std::function<bool(TableId)>& is_wanted,
                   const std::function<void(TableId, TableList&)>& read) {
  if (seek_from_end(in, kNumberBytes)) {
    for (const auto& [id, distance] : read_index(in)) {
      if (!is_wanted(id)) continue;
      require_format(seek_from_end(in, distance), "a section lies outside the snapshot");
      TableList list = read_list(in);
      require_format(list.names.begin()->first == id, "a section is of another table");
      read(id, list);
    }
    return;
  }
  while (in.peek() != kIndexBegins) {
    TableList list = read_list(in);
    if (const TableId id = list.names.begin()->first; is_wanted(id)) {
      read(id, list);
      continue;
    }
    for (std::size_t left = list.names.size(); left > 0; --left) {
      ImageReader image(in, LogTime::min(), ImageReader::Ending::kBeforeAnother);
      while (!image.next().blocks.empty()) continue;
    }
  }
  in.ignore(std::numeric_limits<std::streamsize>::max());
}

}  // namespace gracetree::classifier
