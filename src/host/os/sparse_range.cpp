#include "host/os/sparse_range.hpp"

#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <fstream>
#include <string>

#include "host/os/cancellation.hpp"

namespace gracetree::host {
namespace {

struct Entry {
  std::atomic<std::uintptr_t> first{0};  // 0 while the entry is vacant
  std::atomic<std::uintptr_t> end{0};
};

constinit std::array<Entry, 256> entries{};

// A sanitizer may have replaced the C library's call too. A static program has no next one.
int lock_all(int flags) {
  auto* const next = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "mlockall"));
  return next != nullptr ? next(flags) : static_cast<int>(syscall(SYS_mlockall, flags));
}

// As the kernel does, this ignores mappings that cannot be filled. False if they cannot be listed.
bool fill_other_mappings() noexcept try {
  const CancellationHeld held;
  std::ifstream mappings("/proc/thread-self/maps");
  for (std::string line; std::getline(mappings, line);) {
    const std::uintptr_t first = std::stoull(line, nullptr, 16);
    const std::uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    if (std::ranges::none_of(entries,
                             [&](const Entry& entry) { return entry.first <= first && end <= entry.end; }))
      mlock(reinterpret_cast<void*>(first), end - first);  // NOLINT(performance-no-int-to-ptr)
  }
  return mappings.eof();
} catch (const std::exception&) {
  return false;
}

int lock_all_sparsely(int flags) {
  if ((flags & (MCL_CURRENT | MCL_ONFAULT)) != MCL_CURRENT ||
      std::ranges::all_of(entries, [](const Entry& entry) { return entry.first == 0; }))
    return lock_all(flags);
  // MCL_FUTURE alone leaves the present mappings as they are.
  const bool done = lock_all(flags | MCL_ONFAULT) == 0 &&
                    ((flags & MCL_FUTURE) == 0 || lock_all(MCL_FUTURE) == 0) && fill_other_mappings();
  return done ? 0 : lock_all(flags);
}

}  // namespace

SparseRange::SparseRange(std::span<const std::byte> range) noexcept {
  const auto first = reinterpret_cast<std::uintptr_t>(range.data());
  for (; index_ < entries.size(); ++index_) {
    if (std::uintptr_t vacant = 0; !entries[index_].first.compare_exchange_strong(vacant, first)) continue;
    entries[index_].end = first + range.size();
    return;
  }
}

SparseRange::~SparseRange() {
  if (index_ == entries.size()) return;
  entries[index_].end = 0;
  entries[index_].first = 0;
}

}  // namespace gracetree::host

// Weak, so that a program may still have its own.
extern "C" [[gnu::weak]] int mlockall(int flags) noexcept {
  return gracetree::host::lock_all_sparsely(flags);
}
