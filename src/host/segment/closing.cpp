// The count of data that a domain's last handle leaves as it closes, by which a bad restore is known.
//
// A restore that skips blocks of zeros leaves what lay beneath them. The file then has more chunks that are
// not all zeros than the backup had.
//
// That handle also fills a hole, which a copier leaves out if it listed the holes while the domain was open.
//
// The count is marked with the opening after which it was made. An opener who comes meanwhile makes it void,
// and so never has to wait for it.
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "host/segment/segment.hpp"

namespace gracetree::host {
namespace {

constexpr std::size_t kChunkBytes = 256 << 10;
constexpr std::size_t kFirstReadBytes = 256;  // which settle most chunks that are in use
constexpr unsigned kCountBits = 26;

// Never 0.
std::uint64_t mark_of(const Opening& opening) {
  return (opening.domain.words[1] + opening.number) % (bit(64 - kCountBits) - 1) + 1;
}

// Nothing if the file cannot be read. Reading through the mapping would fill holes.
std::optional<bool> has_data(int file, std::size_t first, std::size_t end, std::span<char> buffer) {
  for (std::size_t most = kFirstReadBytes; first < end; most = buffer.size()) {
    const ssize_t got = TEMP_FAILURE_RETRY(
        pread(file, buffer.data(), std::min(most, end - first), static_cast<off_t>(first)));
    if (got <= 0) return std::nullopt;
    const auto bytes = static_cast<std::size_t>(got);
    if (buffer[0] != 0 || std::memcmp(buffer.data(), &buffer[1], bytes - 1) != 0) return true;
    first += bytes;
  }
  return false;
}

}  // namespace

// Leaves out the sentinels and the places, which change after the count.
std::optional<std::uint64_t> Segment::count_chunks_with_data() const noexcept try {
  std::vector<char> buffer(kPageBytes);
  const int file = descriptor();
  std::uint64_t count = 0;
  for (std::size_t end = offset_of(spans.data()); end < bytes_;) {
    const off_t data = lseek(file, static_cast<off_t>(end), SEEK_DATA);
    if (data < 0) return std::nullopt;
    const auto first = static_cast<std::size_t>(data);
    end = std::min(round_up(first + 1, kChunkBytes), bytes_);
    const std::optional<bool> found = has_data(file, first, end, buffer);
    if (!found) return std::nullopt;
    count += *found ? 1 : 0;
  }
  return descriptor() >= 0 ? std::optional(count) : std::nullopt;
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

// An opener marks the file as in use before it raises the count of openings, so that count is read first.
Segment::~Segment() {
  if (descriptor() < 0 || !usable() || shape().version != kSegmentVersion || heap.empty()) return;
  const Opening opening = latest_opening();
  if (!file_.is_last_user()) return;
  if (makes_holes_ && flecks().leave_closing_mark()) front_->closed_after.store(opening.number);
  if (const std::optional<std::uint64_t> count = count_chunks_with_data())
    holdings.header->data_at_close.store(mark_of(opening) << kCountBits | *count);
}

bool Segment::has_more_data_than_at_close(const std::filesystem::path& path) const {
  const std::uint64_t record = holdings.header->data_at_close.load();
  if (record >> kCountBits != mark_of(latest_opening())) return false;
  const std::optional<std::uint64_t> count = count_chunks_with_data();
  if (!count) throw_errno("cannot read " + path.string(), errno);
  return *count > record % bit(kCountBits);
}

}  // namespace gracetree::host
