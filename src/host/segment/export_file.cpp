#include "host/segment/export_file.hpp"

#include <pthread.h>

#include <bit>
#include <cstring>
#include <utility>

#include "gracetree/types.hpp"

namespace gracetree::host {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::uint64_t kFormat = 1;
constexpr std::uint64_t kMachine = sizeof(pthread_mutex_t);  // all that differs between machines' segments
constexpr std::uint64_t kEnd = ~std::uint64_t{0};
constexpr std::uint64_t kLongest = std::uint64_t{1} << 42;  // more than any segment

// Row N gives the effect of a byte that N more follow.
constexpr auto kCrcTable = [] {
  std::array<std::array<std::uint64_t, 256>, 8> table{};
  for (std::size_t byte = 0; byte < 256; ++byte) {
    std::uint64_t sum = byte;
    for (auto& row : table) {
      for (int step = 0; step < 8; ++step) sum = sum >> 1 ^ (sum % 2 != 0 ? 0xC96C'5795'D787'0F42 : 0);
      row[byte] = sum;
    }
  }
  return table;
}();

}  // namespace

// Written out, since the host library links nothing but the C++ runtime and hwloc.
std::uint64_t crc64(std::uint64_t before, std::span<const std::byte> bytes) noexcept {
  std::uint64_t sum = ~before;
  for (std::uint64_t word = 0; bytes.size() >= sizeof word; bytes = bytes.subspan(sizeof word)) {
    std::memcpy(&word, bytes.data(), sizeof word);
    word ^= std::exchange(sum, 0);
#pragma GCC unroll 8
    for (std::size_t i = 0; i < sizeof word; ++i) sum ^= kCrcTable[7 - i][word >> 8 * i & 0xFF];
  }
  for (const std::byte byte : bytes)
    sum = sum >> 8 ^ kCrcTable[0][(sum ^ static_cast<std::uint8_t>(byte)) & 0xFF];
  return ~sum;
}

ExportWriter::ExportWriter(Sink sink, std::uint64_t length) : sink_(std::move(sink)) {
  put(std::as_bytes(std::span(kExportMagic)));
  for (const std::uint64_t word : {kFormat, kMachine, length}) put(word);
  put_sum();
}

void ExportWriter::add(std::uint64_t offset, ExportPage page) {
  put(offset);
  put(page);
  put_sum();
}

void ExportWriter::finish() {
  put(kEnd);
  put_sum();
}

void ExportWriter::put(std::span<const std::byte> bytes) {
  sink_(bytes);
  sum_ = crc64(sum_, bytes);
}

// A CRC that covered its own earlier values would start afresh after each.
void ExportWriter::put_sum() { sink_(std::as_bytes(std::span(&sum_, 1))); }

ExportReader::ExportReader(Source source, std::string name)
    : source_(std::move(source)), name_(std::move(name)) {
  std::array<char, kExportMagic.size()> magic{};
  source_(std::as_writable_bytes(std::span(magic)));
  if (magic != kExportMagic) {
    throw Error(name_ +
                " is not an export; if it is a copy of a segment's file, which nothing changed while " +
                "it was copied, import it with `--as copy`");
  }
  sum_ = crc64(0, std::as_bytes(std::span(magic)));
  const std::uint64_t format = take_word();
  const std::uint64_t machine = take_word();
  length_ = take_word();
  check_sum();
  if (format != kFormat) throw Error(name_ + " was exported by a later release");
  if (machine != kMachine) throw Error(name_ + " was exported on a machine of another architecture");
  if (length_ > kLongest || length_ % kExportPageBytes != 0) refuse("its length is no segment's");
}

std::optional<std::uint64_t> ExportReader::next(ExportPage page) {
  const std::uint64_t offset = take_word();
  if (offset != kEnd) take(page);
  check_sum();
  if (offset == kEnd) {
    if (source_(page) != 0) refuse("something follows its end");
    return std::nullopt;
  }
  if (offset < lowest_ || offset >= length_ || offset % page.size() != 0) refuse("a page is out of place");
  lowest_ = offset + page.size();
  return offset;
}

void ExportReader::take(std::span<std::byte> bytes) {
  if (source_(bytes) != bytes.size()) refuse("it is cut short");
  sum_ = crc64(sum_, bytes);
}

std::uint64_t ExportReader::take_word() {
  std::uint64_t word = 0;
  take(std::as_writable_bytes(std::span(&word, 1)));
  return word;
}

void ExportReader::check_sum() {
  const std::uint64_t expected = sum_;
  if (take_word() != expected) refuse("a checksum does not match");
  sum_ = expected;
}

void ExportReader::refuse(const char* why) const { throw Error(name_ + " is damaged: " + why); }

}  // namespace gracetree::host
