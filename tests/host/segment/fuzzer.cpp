// The libFuzzer entry for the reader of exports.
//
// Random bytes never pass a checksum. So the input is also read as a recipe: a length and some offsets for a
// writer, and then a byte to change or a place to cut.
#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <vector>

#include "gracetree/types.hpp"
#include "host/segment/export_file.hpp"

namespace {

using namespace gracetree::host;

std::array<std::byte, kExportPageBytes> page;

// Whether the reader takes the file. Whatever it gives out must be safe to store.
bool is_taken(std::span<const std::byte> file) try {
  ExportReader reader(
      [&](std::span<std::byte> buffer) {
        const std::size_t bytes = std::min(buffer.size(), file.size());
        std::copy_n(file.begin(), bytes, buffer.begin());
        file = file.subspan(bytes);
        return bytes;
      },
      "input");
  std::uint64_t end = 0;
  while (const auto offset = reader.next(page)) {
    if (*offset < end || *offset >= reader.length() || reader.length() - *offset < page.size()) std::abort();
    end = *offset + page.size();
  }
  return true;
} catch (const gracetree::Error&) {
  return false;
}

}  // namespace

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  is_taken(std::as_bytes(std::span(data, size)));
  std::array<std::uint64_t, 6> words{};
  const std::size_t count = std::min(size / sizeof words[0], words.size());
  if (count < 3) return 0;
  std::memcpy(words.data(), data, count * sizeof words[0]);
  std::vector<std::byte> file;
  ExportWriter writer(
      [&](std::span<const std::byte> bytes) { file.insert(file.end(), bytes.begin(), bytes.end()); },
      words[0]);
  for (std::size_t i = 3; i < count; ++i) writer.add(words[i], page);
  writer.finish();
  if (!is_taken(file)) return 0;
  const std::size_t place = words[1] % file.size();
  if (is_taken(std::span(file).first(place))) std::abort();
  file[place] ^= static_cast<std::byte>(words[2] % 255 + 1);
  if (is_taken(file)) std::abort();
  return 0;
}
