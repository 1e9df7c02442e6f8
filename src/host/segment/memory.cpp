// Taking memory for parts of a segment, and giving it back.
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "host/os/cancellation.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {
namespace {

constexpr int kMadviseCollapse = 25;  // MADV_COLLAPSE, which glibc 2.36 does not declare

// The small page from which the huge page at `offset` is made, and whose memory node it gets. Interleaving
// picks a page's node by its offset, so the first pages of all huge pages would have the same node.
std::size_t seed_of(std::size_t offset) {
  const auto fraction = static_cast<std::uint32_t>(offset / kSpanBytes * 0x9E37'79B9);  // of the golden ratio
  const auto page = static_cast<std::size_t>(getpagesize());
  return offset + (kSpanBytes / page * fraction >> 32) * page;
}

}  // namespace

// Small records come out of the group's reserve, so that frees go on. A domain with no heap serves calls that
// cannot fail.
bool Segment::group_admits(std::span<const std::byte> range) const noexcept {
  if (range.size() < kSpanBytes || heap.empty()) return true;
  const std::uint64_t room = memory_limits_.room();
  if (range.size() <= room || uncommitted_bytes(range) <= room) return true;
  errno = ENOMEM;
  return false;
}

bool Segment::commit(const void* address, std::size_t bytes) const noexcept {
  return group_admits({static_cast<const std::byte*>(address), bytes}) && populate(address, bytes);
}

// Unlike fallocate(), this takes no lock that other processes could be made to wait for. Each request keeps
// this process's other threads from mapping memory, as malloc() may, so each covers one span.
bool Segment::populate(const void* address, std::size_t bytes) const noexcept {
  const std::size_t end = offset_of(address) + bytes;
  for (std::size_t at = offset_of(address) / kPageBytes * kPageBytes; at < end; at += kSpanBytes) {
    if (madvise(base_ + at, std::min<std::size_t>(kSpanBytes, end - at), MADV_POPULATE_WRITE) == 0) continue;
    errno = ENOSPC;  // EFAULT stands for SIGBUS
    return false;
  }
  return true;
}

// Collapsing a huge page's worth that has a single small page is cheap, since there is nothing to copy.
// Each request first waits for every core, so they are few and large. Failing to collapse is no error.
bool Segment::commit_huge(std::span<std::byte> range) const noexcept {
  constexpr std::size_t kBatchBytes = std::size_t{64} * kSpanBytes;
  if (!group_admits(range)) return false;
  const std::size_t offset = offset_of(range.data());
  const std::size_t first = round_up(offset, kSpanBytes);
  const std::size_t end = std::max(first, (offset + range.size()) / kSpanBytes * kSpanBytes);
  std::atomic<std::size_t> next{first};
  const auto collapse = [&] {
    for (std::size_t batch = next.fetch_add(kBatchBytes); batch < end; batch = next.fetch_add(kBatchBytes)) {
      const std::size_t bytes = std::min(kBatchBytes, end - batch);
      for (std::size_t page = 0; page < bytes; page += kSpanBytes)
        madvise(base_ + seed_of(batch + page), 1, MADV_POPULATE_WRITE);
      for (int attempt = 0; attempt < 3; ++attempt) {
        if (madvise(base_ + batch, bytes, kMadviseCollapse) == 0 || errno != EAGAIN) break;
      }
      if (!populate(base_ + batch, bytes)) return;
    }
  };
  {
    const CancellationHeld held;
    std::vector<OwnThread> helpers;
    try {
      const std::size_t batches = (end - first) / kBatchBytes;
      const std::vector<unsigned> cores =
          batches != 0 ? cores_not_left(service_cores_) : std::vector<unsigned>();
      const std::size_t count = std::min(batches, std::max<std::size_t>(cores.size(), 1) - 1);
      helpers.reserve(count);
      while (helpers.size() < count) helpers.push_back(start_service("gracetree-back", cores, collapse));
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): fewer threads only take longer
    }
    collapse();
    for (OwnThread& helper : helpers) helper.join();
  }
  return range.empty() || populate(range.data(), range.size());
}

// The kernel refuses to remove pages through a locked mapping, as after mlockall().
bool Segment::give_back(std::span<std::byte> range) const noexcept {
  if (madvise(range.data(), range.size(), MADV_REMOVE) == 0) return true;
  if (errno != EINVAL || munlock(range.data(), range.size()) != 0) return false;
  const bool removed = madvise(range.data(), range.size(), MADV_REMOVE) == 0;
  mlock2(range.data(), range.size(), MLOCK_ONFAULT);
  return removed;
}

// Advice only, so a call that fails counts as room: committing has the last word.
std::uint64_t Segment::free_bytes() const noexcept {
  struct statvfs system {};
  if (fstatvfs(descriptor(), &system) != 0 || system.f_blocks == 0) return memory_limits_.room();
  return std::min(std::uint64_t{system.f_bavail} * system.f_frsize, memory_limits_.room());
}

std::uint64_t Segment::uncommitted_bytes(std::span<const std::byte> range) const noexcept {
  if (anonymous()) {  // Heap spans are committed whole, so one page speaks for each.
    std::uint64_t missing = 0;
    for (std::size_t at = 0; at < range.size(); at += kSpanBytes) {
      const std::size_t bytes = std::min<std::size_t>(kSpanBytes, range.size() - at);
      unsigned char resident = 0;
      mincore(base_ + offset_of(&range[at + bytes - 1]) / kPageBytes * kPageBytes, 1, &resident);
      missing += (resident & 1) == 0 ? bytes : 0;
    }
    return missing;
  }
  auto at = static_cast<off_t>(offset_of(range.data()));
  const off_t end = at + static_cast<off_t>(range.size());
  const int file = descriptor();
  std::uint64_t missing = 0;
  while (at < end) {
    const off_t hole = lseek(file, at, SEEK_HOLE);
    if (hole < 0 || hole >= end) break;
    at = lseek(file, hole, SEEK_DATA);
    if (at <= hole) break;
    missing += static_cast<std::uint64_t>(std::min(at, end) - hole);
  }
  return missing;
}

bool Segment::has_room(std::span<const std::span<std::byte>> ranges) const noexcept {
  const std::uint64_t room = free_bytes();
  std::uint64_t needed = 0;
  for (const std::span<std::byte> range : ranges) needed += range.size();
  if (needed <= room) return true;
  needed = 0;
  for (const std::span<std::byte> range : ranges) needed += uncommitted_bytes(range);
  errno = ENOSPC;
  return needed <= room;
}

}  // namespace gracetree::host
