// The file that holds an export: the pages of a segment that are not all zeros, with checksums.
//
//   heading   16 bytes of magic, the format, the machine's kind, and the mapping's length
//   records   each an offset and the page that lies there, in rising order
//   end       the offset kEnd, with no page
//
// Numbers are 64-bit words in the machine's order. The heading and each record are followed by the CRC-64/XZ
// of all that precedes but those sums, so a record cannot be changed, moved, dropped or taken from another
// export.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>

namespace gracetree::host {

inline constexpr std::array<char, 16> kExportMagic = {"gracetree dump\n"};
inline constexpr std::size_t kExportPageBytes = 65536;

using ExportPage = std::span<std::byte, kExportPageBytes>;

// Goes on from `before`, which is 0 at the start.
std::uint64_t crc64(std::uint64_t before, std::span<const std::byte> bytes) noexcept;

class ExportWriter {
 public:
  // Takes all the bytes, or throws.
  using Sink = std::function<void(std::span<const std::byte>)>;

  ExportWriter(Sink sink, std::uint64_t length);
  void add(std::uint64_t offset, ExportPage page);
  void finish();

 private:
  void put(std::span<const std::byte> bytes);
  void put(std::uint64_t word) { put(std::as_bytes(std::span(&word, 1))); }
  void put_sum();

  Sink sink_;
  std::uint64_t sum_ = 0;
};

// Gives out nothing that it has not checked. Each call throws Error if the file is not a whole export.
class ExportReader {
 public:
  // Fills the buffer, unless the file ends. Returns how many bytes it has filled.
  using Source = std::function<std::size_t(std::span<std::byte>)>;

  ExportReader(Source source, std::string name);
  std::uint64_t length() const noexcept { return length_; }
  // Fills the page, and returns its offset. Nothing at the end.
  std::optional<std::uint64_t> next(ExportPage page);

 private:
  void take(std::span<std::byte> bytes);
  std::uint64_t take_word();
  void check_sum();
  [[noreturn]] void refuse(const char* why) const;

  Source source_;
  std::string name_;
  std::uint64_t sum_ = 0;
  std::uint64_t length_ = 0;
  std::uint64_t lowest_ = 0;  // that the next record may have
};

}  // namespace gracetree::host
