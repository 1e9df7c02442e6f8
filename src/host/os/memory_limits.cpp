#include "host/os/memory_limits.hpp"

#include <algorithm>
#include <array>
#include <charconv>

#include "host/os/files.hpp"

namespace gracetree::host {

// Of one version of control groups.
struct MemoryLimits::FileNames {
  const char* mount;
  const char* own_line;  // what comes before the group's path in /proc/self/cgroup
  const char* limit;
  const char* usage;
  std::array<const char*, 3> reclaimable;  // lines of memory.stat
};

namespace {

constexpr std::array<MemoryLimits::FileNames, 2> kVersions{{
    {"/sys/fs/cgroup",
     "\n0::",
     "/memory.max",
     "/memory.current",
     {"\ninactive_file ", "\nactive_file ", "\nslab_reclaimable "}},
    {"/sys/fs/cgroup/memory",
     ":memory:",
     "/memory.limit_in_bytes",
     "/memory.usage_in_bytes",
     {"\ntotal_inactive_file ", "\ntotal_active_file "}},
}};
constexpr std::uint64_t kNoLimitFrom = std::uint64_t{1} << 62;
constexpr Duration kLookForLimitEvery = 10ms;
// The reserve is for the process's own memory, for small records, and for others who look at the same moment.
constexpr std::uint64_t kReserveShare = 32;
constexpr std::uint64_t kLeastReserve = 8 << 20;
constexpr std::uint64_t kMostReserve = 256 << 20;

// The rest of the line that follows `key`, or nothing.
std::string_view after(std::string_view text, std::string_view key) {
  const std::size_t at = text.find(key);
  if (at == std::string_view::npos) return {};
  text.remove_prefix(at + key.size());
  return text.substr(0, text.find('\n'));
}

std::string lines_of(const std::string& path) { return '\n' + read_small_file(path).value_or(""); }

std::uint64_t number_or(std::string_view text, std::uint64_t otherwise) {
  std::from_chars(text.data(), text.data() + text.size(), otherwise);
  return otherwise;
}

std::uint64_t number_in(const std::string& path, std::uint64_t otherwise) {
  return number_or(read_small_file(path).value_or(""), otherwise);
}

}  // namespace

MemoryLimits::MemoryLimits() {
  const std::string own = lines_of("/proc/self/cgroup");
  for (const FileNames& names : kVersions) {
    // In a container the mount may begin anywhere on the path, so the folders on the way need not exist.
    for (std::string_view path = after(own, names.own_line);; path = path.substr(0, path.rfind('/'))) {
      std::string folder = std::string(names.mount).append(path);
      if (path != "/" && read_small_file(folder + names.limit))
        groups_.push_back({std::move(folder), &names});
      if (!path.starts_with('/')) break;
    }
  }
}

std::uint64_t MemoryLimits::room() const noexcept try {
  std::uint64_t least = UINT64_MAX;
  if (now() < unlimited_until_.load()) return least;
  for (const auto& [folder, names] : groups_) {
    const std::uint64_t limit = number_in(folder + names->limit, UINT64_MAX);
    if (limit >= kNoLimitFrom) continue;
    std::uint64_t used = number_in(folder + names->usage, 0);
    const std::string statistics = lines_of(folder + "/memory.stat");
    for (const char* key : names->reclaimable) {
      if (key != nullptr) used -= std::min(used, number_or(after(statistics, key), 0));
    }
    used += std::clamp(limit / kReserveShare, kLeastReserve, kMostReserve);
    least = std::min(least, limit - std::min(limit, used));
  }
  if (least == UINT64_MAX) unlimited_until_ = now() + kLookForLimitEvery;
  return least;
} catch (const std::bad_alloc&) {
  return 0;
}

}  // namespace gracetree::host
