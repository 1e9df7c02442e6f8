// The format is bbolt's. Each of the first two pages has a header, and commits replace them in turn.
#include "cluster/store/etcd/database_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {
namespace {

constexpr std::size_t kHeaderAt = 16;
// Offsets in a header.
constexpr std::size_t kPageBytesAt = 8;
constexpr std::size_t kPagesAt = 40;
constexpr std::size_t kCommitAt = 48;
constexpr std::size_t kChecksumAt = 56;
constexpr std::size_t kHeaderBytes = 64;

struct Header {
  std::uint64_t commit = 0;
  std::uint64_t pages = 0;
  std::uint64_t page_bytes = 0;
  auto operator<=>(const Header&) const = default;
};

std::uint64_t fnv_1a(std::string_view bytes) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : bytes) hash = (hash ^ static_cast<unsigned char>(byte)) * 0x100000001b3;
  return hash;
}

template <Field T>
T field_at(std::string_view header, std::size_t offset) {
  header.remove_prefix(offset);
  return take<T>(header);
}

std::optional<Header> read_header(const File& file, std::uint64_t page_at) {
  const std::string bytes = file.read_at(page_at + kHeaderAt, kHeaderBytes);
  if (bytes.size() < kHeaderBytes ||
      field_at<std::uint64_t>(bytes, kChecksumAt) != fnv_1a(bytes.substr(0, kChecksumAt)))
    return std::nullopt;
  return Header{field_at<std::uint64_t>(bytes, kCommitAt), field_at<std::uint64_t>(bytes, kPagesAt),
                field_at<std::uint32_t>(bytes, kPageBytesAt)};
}

}  // namespace

std::string find_damage_in_database_file(const fs::path& data_directory) {
  const fs::path path = data_directory / "member/snap/db";
  if (!fs::exists(path)) return path.string() + " is missing";
  const File file(path, O_RDONLY);
  const auto first = read_header(file, 0);
  const auto second =
      read_header(file, first ? first->page_bytes : static_cast<std::uint64_t>(::getpagesize()));
  const auto newest = std::max(first, second);
  if (!newest) return path.string() + " has no sound header";
  return file.size() < newest->pages * newest->page_bytes ? path.string() + " is cut short" : "";
}

}  // namespace gracetree::cluster::etcd
