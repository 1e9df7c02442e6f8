#include "cluster/agent/fencing/sightings_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "cluster/agent/context.hpp"
#include "cluster/io/bytes.hpp"

namespace gracetree::cluster {
namespace {

using protocol::Duration;

constexpr const char* kName = "sightings";
constexpr std::size_t kEntryBytes = 2 * sizeof(std::uint64_t);
constexpr std::size_t kHeaderBytes = 16 * kEntryBytes;
/// Far from overflowing a Time, whatever a damaged file says.
constexpr Duration kOldest = std::chrono::years(100);

/// A time namespace shifts the clocks of one kernel.
std::string clock_offsets() {
  constexpr const char* kPath = "/proc/self/timens_offsets";
  return ::access(kPath, R_OK) == 0 ? File(kPath, O_RDONLY).read(kHeaderBytes) : "";
}

}  // namespace

SightingsFile::SightingsFile(const fs::path& folder, std::string_view boot)
    : path_(folder / kName), header_(fmt::format("1 {}\n{}", boot, clock_offsets())) {
  header_.resize(kHeaderBytes);
}

SightingsFile::Times SightingsFile::read() const {
  if (::access(path_.c_str(), F_OK) != 0 && errno == ENOENT) return {};
  const std::string bytes = read_file(path_);
  if (!bytes.starts_with(header_)) return {};
  const Duration uptime = now().time_since_epoch();
  Times times;
  for (auto in = std::string_view(bytes).substr(kHeaderBytes); in.size() >= kEntryBytes;) {
    const protocol::Incarnation incarnation{take<std::uint64_t>(in)};
    const Duration time(take<std::int64_t>(in));
    // A sighting that another coordinator told of may be from before this boot.
    if (time > -kOldest && time <= uptime) times.emplace(incarnation, time);
  }
  return times;
}

void SightingsFile::write(const Times& times) {
  if (file_.fd() < 0) file_ = File(path_, O_RDWR | O_CREAT);
  // No entry of another clock may ever follow this header.
  if (file_.read_at(0, kHeaderBytes) != header_) file_.truncate(0);
  std::string bytes = header_;
  for (const auto& [incarnation, time] : times)
    put(bytes, incarnation.value, std::int64_t{time.time_since_epoch().count()});
  file_.write_at(0, bytes);
  if (file_.size() > bytes.size()) file_.truncate(bytes.size());
}

}  // namespace gracetree::cluster
