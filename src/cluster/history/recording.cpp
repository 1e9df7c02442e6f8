#include "cluster/history/recording.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <set>

#include "cluster/files/file_copy.hpp"
#include "cluster/files/removed_file.hpp"
#include "cluster/io/bytes.hpp"
#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster::history {
namespace {

constexpr const char* kIndexFile = "index";
constexpr std::string_view kHeadingStart = "gracetree recording ";
constexpr std::string_view kHeading = "gracetree recording 1\n";
/// The log goes to the disk in steps, so that other flushes never queue behind much of it.
constexpr std::uint64_t kWriteStepBytes = 256 << 10;

std::string prefix_of(std::uint64_t id) { return fmt::format("{:016x}-", id); }
std::string name_of(std::uint64_t id, const FileId& file) {
  return prefix_of(id) + to_hex(file.digest) + ".file";
}
std::string name_of(std::uint64_t id, const Stretch& stretch) {
  return fmt::format("{}{}.batches", prefix_of(id), stretch.number);
}

/// Whether some recording gives its files such names. The folder may hold the operator's files too.
bool is_recorded(std::string_view name) {
  return name.find_first_not_of("0123456789abcdef") == 16 && name[16] == '-' &&
         (name.ends_with(".file") || name.ends_with(".batches"));
}

std::string checksum_of(std::string_view bytes) {
  const Digest digest = digest_of(bytes);
  return {digest.begin(), digest.end()};
}

void check(const Span& span) {
  LogPoint point = first_point_of(span);
  const std::uint64_t first = point.batches;
  for (const Stretch& stretch : span.log) {
    protocol::require(stretch.from == point && stretch.to.batches >= point.batches, "its log has a gap");
    point = stretch.to;
  }
  protocol::require(point == span.end, "its log does not reach its end");
  for (const Base& base : span.bases) {
    const LogPoint& at = base.checkpoint.point;
    protocol::require(first <= at.batches && at.batches <= span.end.batches,
                      "a checkpoint is outside its log");
    protocol::require(base.has_file() || at == LogPoint{}, "a checkpoint has no file");
  }
}

void remove_in_steps(const fs::path& file) {
  const RemovedFile removed(file);
  remove_file(file);
  removed.free_in_steps({file.parent_path()});
}

/// Gives what `read` does, and adds the file's name to its complaint.
auto reading(const fs::path& file, auto read) try { return read(); } catch (const Malformed& damage) {
  throw Malformed(fmt::format("{}: {}", file.string(), damage.what()));
} catch (const protocol::Malformed& damage) {
  throw Malformed(fmt::format("{}: {}", file.string(), damage.what()));
}

/// Reads the batch at `offset`, and moves that past it. One that `skips` is not read, and is null.
std::shared_ptr<const protocol::Batch> take_batch(const File& file, std::uint64_t& offset,
                                                  std::uint64_t limit, bool skips) {
  const std::string header = file.read_at(offset, sizeof(std::uint32_t));
  std::string_view rest = header;
  const auto size = take<std::uint32_t>(rest);
  offset += header.size() + size;
  if (offset > limit) throw Malformed("it is cut short or damaged");
  return skips ? nullptr : protocol::open_batch(protocol::share(file.read_at(offset - size, size)));
}

}  // namespace

std::string encode_index(const Index& index) {
  const std::string bytes = std::string(kHeading) + protocol::encode(index);
  return bytes + checksum_of(bytes);
}

Index decode_index(std::string_view bytes) try {
  if (!bytes.starts_with(kHeading)) {
    throw Malformed(bytes.starts_with(kHeadingStart) ? "it was made by a later release, or is damaged"
                                                     : "it is damaged, or is not gracetree's");
  }
  const auto checked =
      bytes.substr(0, std::max(bytes.size(), kHeading.size() + sizeof(Digest)) - sizeof(Digest));
  if (bytes.substr(checked.size()) != checksum_of(checked)) throw Malformed("it is cut short or damaged");
  auto index = protocol::decode<Index>(checked.substr(kHeading.size()));
  std::ranges::for_each(index.spans, check);
  return index;
} catch (const protocol::Malformed& damage) {
  throw Malformed(damage.what());
}

std::optional<Index> read_index(const fs::path& folder) {
  const auto file = folder / kIndexFile;
  if (!fs::exists(file)) return std::nullopt;
  return reading(file, [&] {
    if (!fs::is_regular_file(file) || fs::file_size(file) > protocol::kMaxFrameBytes)
      throw Malformed("it is not gracetree's");
    return decode_index(read_file(file));
  });
}

void refuse_foreign_files(const fs::path& folder, const Index& index) {
  for (const std::string& name : list_directory(folder)) {
    if (is_recorded(name) && !name.starts_with(prefix_of(index.id))) {
      throw Malformed(fmt::format("{} belongs to another backup than {} does", (folder / name).string(),
                                  (folder / kIndexFile).string()));
    }
  }
}

void remove_recording(const fs::path& folder) {
  if (!fs::exists(folder)) return;
  remove_file(folder / kIndexFile);
  for (const std::string& name : list_directory(folder)) {
    if (is_recorded(name)) remove_in_steps(folder / name);
  }
  fs::remove_all(folder);
}

FileReader FolderSource::open(const FileId& file) {
  const auto path = folder_ / name_of(id_, file);
  const auto copy = reading(path, [&] {
    auto opened = FileCopy::open(path);
    if (opened->id() != file) throw Malformed("it is damaged, or is another file");
    return opened;
  });
  return {copy->manifest(),
          [copy, path](std::size_t index) { return reading(path, [&] { return copy->read(index); }); }};
}

void FolderSource::read_log(const LogPoint& after, const LogPoint& end, const Visit& visit) {
  LogPoint point = after;
  for (const Stretch& stretch : span_.log) {
    if (stretch.to.batches <= point.batches || stretch.from.batches > point.batches || point == end) continue;
    const auto path = folder_ / name_of(id_, stretch);
    const File file(path, O_RDONLY);
    const bool goes_on = place_.stretch == stretch.number && place_.batches == point.batches;
    std::uint64_t offset = goes_on ? place_.offset : 0;
    const auto next = [&](bool skips) {
      return reading(path, [&] {
        auto batch = take_batch(file, offset, stretch.bytes, skips);
        // Damage to a batch shows in its own point, which the next one or the index must name.
        if (batch && (batch->previous != point ||
                      (batch->point.batches == stretch.to.batches && batch->point != stretch.to)))
          throw Malformed("it is damaged, or is of another history");
        return batch;
      });
    };
    for (auto skipped = stretch.from.batches; !goes_on && skipped < point.batches; ++skipped) next(true);
    // A batch is given out only once the one after it has vouched for it.
    for (auto batch = next(false); batch;) {
      point = batch->point;
      auto following = point == stretch.to ? nullptr : next(false);
      if (!following) place_ = {stretch.number, point.batches, offset};
      if (!visit(protocol::Delivery(std::exchange(batch, std::move(following)))) || point == end) return;
    }
  }
  if (point != end)
    throw Error(fmt::format("{} lacks the log after position {}", folder_.string(), point.position.value));
}

void check_files(const fs::path& folder, const Index& index, const Base* skipped) {
  refuse_foreign_files(folder, index);
  for (const Span& span : index.spans) {
    FolderSource source(folder, index.id, span);
    const auto check = [&](const FileId& file) {
      const FileReader reader = source.open(file);
      for (std::size_t chunk = 0; chunk < reader.manifest.chunks().size(); ++chunk) reader.read_chunk(chunk);
    };
    for (const Base& base : span.bases) {
      if (base.has_file() && &base != skipped) check(base.checkpoint.file);
    }
    for (const Stretch& stretch : span.log) std::ranges::for_each(stretch.loaded, check);
    if (!span.log.empty()) source.read_log(span.log.front().from, span.end, [](const auto&) { return true; });
  }
}

Recording::Recording(fs::path folder, const Config& config, std::uint64_t stretch_bytes)
    : folder_(std::move(folder)), stretch_bytes_(stretch_bytes) {
  make_directory(folder_);
  lock_ = File(folder_, O_RDONLY | O_DIRECTORY);
  if (::flock(lock_.fd(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) throw_errno("lock", folder_);
    throw Error(fmt::format("another command is writing to {}", folder_.string()));
  }
  if (const auto found = read_index(folder_)) {
    if (found->cluster != config.id)
      throw Error(fmt::format("{} holds the backup of another cluster; name a new folder", folder_.string()));
    refuse_foreign_files(folder_, index_ = *found);
  } else {
    index_ = {.id = random_id(), .cluster = config.id};
  }
  index_.heap_bytes = std::max(index_.heap_bytes, config.heap_bytes);
  if (!index_.spans.empty() && !span().log.empty()) recover_tail();
  remove_unnamed_files();
}

// The last of them is vouched for only by the next batch, which append() requires to extend it.
void Recording::recover_tail() {
  Span& span = index_.spans.back();
  const auto path = folder_ / name_of(index_.id, span.log.back());
  if (!fs::exists(path) || fs::file_size(path) < span.log.back().bytes)
    throw Malformed(path.string() + " is missing or cut short");
  const File& file = open_stretch_.emplace(path, O_RDWR);
  try {
    for (std::uint64_t offset = span.log.back().bytes; offset < file.size();) {
      const auto batch = take_batch(file, offset, file.size(), false);
      if (batch->previous != span.end) break;
      note_appended(*batch);
    }
  } catch (const Malformed&) {            // NOLINT(bugprone-empty-catch): the write was cut short
  } catch (const protocol::Malformed&) {  // NOLINT(bugprone-empty-catch): the same
  }
  file.truncate(span.log.back().bytes);
}

void Recording::remove_unnamed_files() const {
  std::set<std::string> named;
  for (const Span& span : index_.spans) {
    for (const Base& base : span.bases) named.insert(name_of(index_.id, base.checkpoint.file));
    for (const Stretch& stretch : span.log) {
      named.insert(name_of(index_.id, stretch));
      for (const FileId& file : stretch.loaded) named.insert(name_of(index_.id, file));
    }
  }
  for (const std::string& name : list_directory(folder_)) {
    if (is_recorded(name) && !named.contains(name)) remove_in_steps(folder_ / name);
  }
}

fs::path Recording::path_of(const FileId& file) const { return folder_ / name_of(index_.id, file); }

// Until it is whole, the copy has the name of a file that no index lists.
void Recording::copy(const FileReader& file) const {
  const auto draft = path_of({});
  const File out(draft, O_WRONLY | O_CREAT | O_TRUNC);
  try {
    for (std::size_t index = 0; const Manifest::Chunk& chunk : file.manifest.chunks()) {
      out.write_at(chunk.offset, file.read_chunk(index++));
      out.write_behind();
    }
    out.write_at(file.manifest.bytes(), FileCopy::ending_of(file.manifest));
    out.sync();
    rename_durably(draft, path_of(file.manifest.id()));
  } catch (...) {
    std::error_code left_for_the_next_writer;
    fs::remove(draft, left_for_the_next_writer);
    throw;
  }
}

void Recording::begin_span(const LogPoint& start, std::uint64_t time_ms) {
  if (open_stretch_) std::exchange(open_stretch_, std::nullopt)->sync_data();
  index_.spans.push_back({.end = start, .end_time_ms = time_ms});
}

void Recording::start_again(const LogPoint& start, std::uint64_t time_ms) {
  open_stretch_.reset();
  index_.spans.clear();
  begin_span(start, time_ms);
  save();
  remove_unnamed_files();
}

void Recording::add_base(Base base) {
  index_.spans.back().bases.push_back(std::move(base));
  save();
}

void Recording::prepend(const fs::path& folder, const Index& earlier) {
  Span joined = earlier.spans.back();
  protocol::ensure(joined.end == first_point_of(span()), "a prepended span leads to the recording's");
  const auto move_in = [&](const FileId& file) {
    if (!fs::exists(path_of(file))) fs::rename(folder / name_of(earlier.id, file), path_of(file));
  };
  for (const Base& base : joined.bases) {
    if (base.has_file()) move_in(base.checkpoint.file);
  }
  for (Stretch& stretch : joined.log) {
    std::ranges::for_each(stretch.loaded, move_in);
    const auto from = folder / name_of(earlier.id, stretch);
    stretch.number = ++index_.stretches_made;
    fs::rename(from, folder_ / name_of(index_.id, stretch));
  }
  Span& own = index_.spans.back();
  own.bases.insert(own.bases.begin(), joined.bases.begin(), joined.bases.end());
  own.log.insert(own.log.begin(), joined.log.begin(), joined.log.end());
  save();
}

void Recording::append(const protocol::Delivery& batch) {
  Span& span = index_.spans.back();
  protocol::ensure(batch.batch()->previous == span.end, "a recorded batch extends its span");
  // Only whole stretches are trimmed, and never the last, so the files that it loads count towards its size.
  if (!open_stretch_ || span.log.back().bytes + span.log.back().loaded_bytes() >= stretch_bytes_) {
    if (open_stretch_) open_stretch_->sync_data();
    const Stretch next{.number = ++index_.stretches_made, .from = span.end, .to = span.end};
    open_stretch_.emplace(folder_ / name_of(index_.id, next), O_WRONLY | O_CREAT | O_TRUNC);
    span.log.push_back(next);
    save();  // So that recover_tail() finds the file.
  }
  const std::uint64_t offset = span.log.back().bytes;
  const std::string bytes = pack(static_cast<std::uint32_t>(batch.frame()->size())) + *batch.frame();
  open_stretch_->write_at(offset, bytes);
  if ((offset + bytes.size()) / kWriteStepBytes != offset / kWriteStepBytes) open_stretch_->write_behind();
  note_appended(*batch.batch());
}

void Recording::note_appended(const protocol::Batch& batch) {
  Span& span = index_.spans.back();
  Stretch& stretch = span.log.back();
  stretch.bytes += sizeof(std::uint32_t) + batch.frame->size();
  span.end = stretch.to = batch.point;
  if (batch.switches_to) stretch.loaded.push_back(batch.switches_to->file);
  note_current(batch.time_ms);
}

// A base is of no use without all the log after it, so it goes before its stretch does.
void Recording::trim_to(std::uint64_t bytes) {
  Span& span = index_.spans.back();
  const std::uint64_t before = bytes_of(span);
  while (bytes_of(span) > bytes &&
         (span.log.size() > 1 || (!span.bases.empty() && span.bases.back().has_file()))) {
    const bool base_is_first =
        !span.bases.empty() &&
        (span.log.size() < 2 || span.bases.front().checkpoint.point.batches < span.log.front().to.batches);
    if (base_is_first) {
      span.bases.erase(span.bases.begin());
    } else {
      span.log.erase(span.log.begin());
    }
  }
  if (bytes_of(span) == before) return;
  save();
  remove_unnamed_files();
}

void Recording::note_current(std::uint64_t time_ms) {
  Span& span = index_.spans.back();
  span.end_time_ms = std::max(span.end_time_ms, time_ms);
  is_saved_ = false;
}

void Recording::save() {
  if (open_stretch_) open_stretch_->sync_data();
  sync_directory(folder_);
  replace_file(folder_ / kIndexFile, encode_index(index_));
  is_saved_ = true;
}

}  // namespace gracetree::cluster::history
