#include "host/segment/core_dump.hpp"

#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <cstdlib>

#include "host/os/cancellation.hpp"
#include "host/os/files.hpp"
#include "host/os/try_allocating.hpp"
#include "host/segment/segment.hpp"

namespace gracetree::host {
namespace {

// Marked ahead of need, since other processes grow the heap too.
constexpr std::uint64_t kBottomMargin = 8 * kSpanBytes;
constexpr std::uint64_t kTopMargin = kSpanBytes;

// By default the kernel dumps shared memory only if its file has no name. An operator who has turned that off
// wants none.
void dump_named_shared_memory() {
  constexpr unsigned kUnnamed = 2;
  constexpr unsigned kNamed = 8;
  constexpr const char* kPath = "/proc/self/coredump_filter";
  const CancellationHeld held;
  const auto filter = std::strtoul(read_small_file(kPath).value_or("").c_str(), nullptr, 16);
  if ((filter & (kUnnamed | kNamed)) != kUnnamed) return;
  const std::string text = std::to_string(filter | kNamed);
  SegmentFile file;
  file.reset(open(kPath, O_WRONLY | O_CLOEXEC));
  std::ignore = write(file.get(), text.data(), text.size());
}

}  // namespace

// The parts are whole spans, so that no huge page is split.
void CoreDump::follow(std::uint64_t bottom_bytes, std::uint64_t top_bytes) noexcept {
  const std::uint64_t most = round_up(std::min<std::uint64_t>(limit_, heap_.size()), kSpanBytes);
  const std::uint64_t bottom = std::min(bottom_bytes + kBottomMargin, most);
  const std::uint64_t top = std::min(round_up(top_bytes, kSpanBytes) + kTopMargin, most);
  rlimit allowed{};
  if ((bottom <= bottom_ && top <= top_) || getrlimit(RLIMIT_CORE, &allowed) != 0 || allowed.rlim_cur == 0)
    return;
  const int error = errno;
  if (is_named_) try_allocating(dump_named_shared_memory);
  std::byte* const regions = std::to_address(heap_.end()) - top;
  if (madvise(heap_.data(), bottom, MADV_DODUMP) == 0) raise(bottom_, bottom);
  if (madvise(regions, static_cast<std::size_t>(std::to_address(mapping_.end()) - regions), MADV_DODUMP) == 0)
    raise(top_, top);
  errno = error;
}

}  // namespace gracetree::host
