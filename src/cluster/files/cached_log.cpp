#include "cluster/files/cached_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <sstream>

#include "cluster/files/file_copy.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

/// A buffer for a whole stretch would take fresh pages each time, and give them back.
constexpr std::size_t kWriteBytes = 48 << 10;

}  // namespace

CachedLog::CachedLog(fs::path folder) : folder_(std::move(folder)) {
  for (const std::string& name : list_directory(folder_)) {
    if (name.starts_with(DraftFile::kPrefix)) remove_file(folder_ / name);
    Bounds bounds;
    protocol::LogPoint& end = bounds.end;
    char dash = 0;
    std::istringstream(name) >> bounds.after >> dash >> end.batches >> dash >> end.position.value >> dash >>
        end.offset >> dash >> end.hash;
    if (folder_ / name == path_of(bounds)) files_.emplace(end.batches, bounds);
    Seen seen;
    std::istringstream(name) >> seen.position.value >> dash >> seen.history.value;
    if (folder_ / name == path_of(seen) && seen.position >= seen_.position) seen_ = seen;
  }
}

fs::path CachedLog::path_of(const Seen& seen) const {
  return folder_ / fmt::format("{}-{}.history", seen.position.value, seen.history.value);
}

void CachedLog::set_seen(const Seen& seen) {
  if (fs::exists(path_of(seen_))) {
    fs::rename(path_of(seen_), path_of(seen));
  } else {
    DraftFile(folder_).rename_to(path_of(seen));
  }
  seen_ = seen;
}

fs::path CachedLog::path_of(const Bounds& bounds) const {
  const protocol::LogPoint& end = bounds.end;
  return folder_ / fmt::format("{}-{}-{}-{}-{}.batches", bounds.after, end.batches, end.position.value,
                               end.offset, end.hash);
}

void CachedLog::add(const Stretch& stretch) {
  // Files that lie ahead may be of a history that was given up.
  for (auto ahead = files_.upper_bound(stretch.after); ahead != files_.end(); ahead = files_.erase(ahead))
    remove_file(path_of(ahead->second));
  const Bounds bounds{stretch.after, stretch.batches.back().point()};
  DraftFile draft(folder_);
  std::string bytes;
  std::uint64_t written = 0;
  for (const protocol::Delivery& batch : stretch.batches) {
    put(bytes, static_cast<std::uint32_t>(batch.frame()->size()));
    bytes += *batch.frame();
    if (bytes.size() < kWriteBytes && &batch != &stretch.batches.back()) continue;
    draft.write_ahead(std::exchange(written, written + bytes.size()), bytes);
    bytes.clear();
  }
  draft.file()->sync();
  // Only a reboot reads it, so the next stretch may have its pages. See journal/fleet-profile.md.
  ::posix_fadvise(draft.file()->fd(), 0, 0, POSIX_FADV_DONTNEED);
  draft.rename_to(path_of(bounds));
  files_.emplace(bounds.end.batches, bounds);
}

const CachedLog::Bounds* CachedLog::following(const protocol::LogPoint& point) const {
  const auto next = files_.upper_bound(point.batches);
  return next != files_.end() && next->second.after <= point.batches ? &next->second : nullptr;
}

protocol::LogPoint CachedLog::reach(const protocol::LogPoint& start) const {
  protocol::LogPoint point = start;
  while (const Bounds* next = following(point)) point = next->end;
  return point;
}

std::vector<protocol::Delivery> CachedLog::read_after(protocol::LogPoint start, std::size_t most) const {
  const Bounds* bounds = following(start);
  if (bounds == nullptr) throw Error("the cached log has a gap");
  const File file(path_of(*bounds), O_RDONLY);
  const std::uint64_t file_bytes = file.size();
  std::vector<protocol::Delivery> batches;
  for (std::uint64_t offset = 0; batches.size() < most && start != bounds->end;) {
    const std::string header = file.read_at(offset, sizeof(std::uint32_t));
    std::string_view rest = header;
    const auto size = take<std::uint32_t>(rest);
    offset += header.size() + size;
    if (offset > file_bytes) throw Malformed("the cached log is damaged");
    auto batch = protocol::open_batch(protocol::share(file.read_at(offset - size, size)));
    if (batches.empty() && batch->point.batches <= start.batches) continue;
    if (batch->previous != start) throw Malformed("the cached log is damaged, or of another history");
    start = batch->point;
    batches.emplace_back(std::move(batch));
  }
  return batches;
}

void CachedLog::read(protocol::LogPoint start, const protocol::LogPoint& end,
                     const std::function<void(const protocol::Delivery&)>& visit) const {
  // The cluster confirms only `end`, which says nothing of a file that does not lead there.
  for (protocol::LogPoint point = start; point != end; point = following(point)->end) read_after(point, 1);
  for (; start != end; start = following(start)->end) {
    for (const protocol::Delivery& batch : read_after(start, SIZE_MAX)) visit(batch);
  }
}

void CachedLog::drop_through(std::uint64_t batches) {
  for (; !files_.empty() && files_.begin()->first <= batches; files_.erase(files_.begin()))
    remove_file(path_of(files_.begin()->second));
}

}  // namespace gracetree::cluster
