#include "cluster/files/file_store.hpp"

#include <fmt/format.h>

#include "cluster/files/block_stream.hpp"
#include "cluster/io/bytes.hpp"
#include "host/os/bulk_work.hpp"

namespace gracetree::cluster {
namespace {

std::string name_of(const FileId& id) { return to_hex(id.digest); }

bool names_a_file(const std::string& name) {
  return name.size() == 2 * sizeof(Digest) && name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

std::shared_ptr<FileCopy> open_named(const fs::path& path) {
  auto copy = FileCopy::open(path);
  if (name_of(copy->id()) != path.filename()) throw Malformed("its list of chunks is damaged");
  return copy;
}

}  // namespace

FileStore::FileStore(fs::path folder, Warn warn) : folder_(std::move(folder)), warn_(std::move(warn)) {
  for (const std::string& name : list_directory(folder_)) {
    if (names_a_file(name)) entries_[name] = {.on_disk = true, .inherited = true};
    if (name.starts_with(DraftFile::kPrefix)) remove_file(path_of(name));
  }
  // An earlier agent may have died between a rename and its flush.
  if (!entries_.empty()) sync_directory(folder_);
}

Pin FileStore::put(const std::function<void(std::ostream&)>& write) {
  const host::BulkWork bulk;
  DraftFile draft(folder_);
  Manifest manifest;
  std::vector<std::uint64_t> quick_hashes;
  std::string uncut;
  const auto cut_down_to = [&](std::size_t left) {
    std::string_view rest = uncut;
    while (rest.size() > left) {
      const std::string_view chunk = take_bytes(rest, first_chunk_bytes(rest));
      draft.write_at(manifest.bytes(), chunk);
      manifest.append(digest_of(chunk), chunk.size());
      quick_hashes.push_back(FileCopy::quick_hash(chunk));
    }
    uncut.erase(0, uncut.size() - rest.size());
  };
  BlockOutput out([&](std::string_view block) {
    uncut.append(block);
    cut_down_to(kMaxChunkBytes - 1);
  });
  write(out);
  out.finish();
  cut_down_to(0);

  const auto copy = std::make_shared<FileCopy>(draft.file(), std::move(manifest));
  for (std::size_t index = 0; index < quick_hashes.size(); ++index)
    copy->note_sound(index, quick_hashes[index]);
  Pin pinned = pin(copy->id());
  keep(draft, copy, Medium::kDisk);
  return pinned;
}

void FileStore::keep(DraftFile& draft, const std::shared_ptr<FileCopy>& copy, Medium medium) {
  const std::string name = name_of(copy->id());
  if (medium == Medium::kDisk) {
    draft.write_at(copy->id().bytes, FileCopy::ending_of(copy->manifest()));
    draft.file()->sync();
  }
  std::unique_lock names_lock(names_mutex_);
  std::optional<RemovedFile> earlier;  // as when a file is loaded again
  if (medium == Medium::kDisk) {
    earlier.emplace(path_of(name));
    draft.rename_to(path_of(name));
  }
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[name];
  if (entry.on_disk && medium == Medium::kDisk) ++repairs_;
  entry.on_disk = entry.on_disk || medium == Medium::kDisk;
  std::shared_ptr<FileCopy> replaced = std::exchange(entry.kept, copy);
  entry.medium = medium;
  entry.problem.clear();
  ++arrivals_;
  arrived_.notify_all();
  lock.unlock();
  names_lock.unlock();
  replaced.reset();
  if (earlier) free_in_steps(*earlier);
}

Pin FileStore::adopt(const fs::path& path) {
  const auto copy = FileCopy::open(path);
  const std::string name = name_of(copy->id());
  Pin pinned = pin(copy->id());
  const std::lock_guard names_lock(names_mutex_);
  if (entry_of(copy->id()).on_disk) return pinned;
  make_directory(folder_);
  link_durably(path, path_of(name));
  const std::lock_guard lock(mutex_);
  entries_[name].on_disk = true;
  return pinned;
}

void FileStore::link(const FileId& id, const fs::path& path) {
  std::unique_lock names_lock(names_mutex_);
  const RemovedFile earlier(path);  // It may be the last name of a copy that keep() has replaced.
  link_durably(path_of(name_of(id)), path);
  names_lock.unlock();
  free_in_steps(earlier);
}

Pin FileStore::pin(const FileId& id) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[name_of(id)];
  Pin pinned = entry.pin.lock();
  if (!pinned) entry.pin = pinned = std::make_shared<const FileId>(id);
  return pinned;
}

bool FileStore::has_garbage(Scope scope) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(entries_, [scope](const auto& each) { return each.second.is_garbage(scope); });
}

std::vector<fs::path> FileStore::pinned_paths() const {
  const std::lock_guard lock(mutex_);
  std::vector<fs::path> paths;
  for (const auto& [name, entry] : entries_) {
    if (entry.on_disk && !entry.pin.expired()) paths.push_back(path_of(name));
  }
  return paths;
}

void FileStore::collect(Scope scope) {
  for (;;) {
    std::unique_lock names_lock(names_mutex_);
    std::unique_lock lock(mutex_);
    const auto unwanted =
        std::ranges::find_if(entries_, [scope](const auto& each) { return each.second.is_garbage(scope); });
    if (unwanted == entries_.end()) return;
    const auto removed = entries_.extract(unwanted);
    lock.unlock();
    removed.mapped().kept.reset();
    if (!removed.mapped().on_disk) continue;
    const RemovedFile file(path_of(removed.key()));
    remove_file(path_of(removed.key()));
    names_lock.unlock();
    free_in_steps(file);
  }
}

void FileStore::free_in_steps(const RemovedFile& file) const {
  try {
    file.free_in_steps({folder_, folder_ / ".."});  // The shelf's names are in the second.
  } catch (const Error&) {                          // NOLINT(bugprone-empty-catch): the rest is freed at once
  }
}

FileStore::Entry FileStore::entry_of(const FileId& id) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(name_of(id));
  return found == entries_.end() ? Entry{} : found->second;
}

bool FileStore::is_pinned(const FileId& id) const { return !entry_of(id).pin.expired(); }

bool FileStore::is_whole(const FileId& id) const {
  const Entry entry = entry_of(id);
  return entry.kept && entry.kept->is_whole();
}

bool FileStore::is_flushed(const FileId& id) const {
  const Entry entry = entry_of(id);
  return entry.kept && entry.kept->is_whole() && entry.medium == Medium::kDisk;
}

bool FileStore::may_be_whole(const FileId& id) const {
  const Entry entry = entry_of(id);
  return (entry.kept && entry.kept->is_whole()) || (entry.on_disk && entry.problem.empty());
}

bool FileStore::has_copy(const FileId& id) const {
  const Entry entry = entry_of(id);
  return entry.on_disk || entry.kept || entry.arriving;
}

std::shared_ptr<FileCopy> FileStore::kept_copy(const std::string& name) {
  std::unique_lock lock(mutex_);
  auto found = entries_.find(name);
  if (found == entries_.end()) return nullptr;
  if (found->second.kept || !found->second.on_disk) return found->second.kept;
  lock.unlock();
  std::shared_ptr<FileCopy> copy;
  try {
    copy = open_named(path_of(name));
  } catch (const Error& error) {
    note_problem(name, error.what());
    return nullptr;
  }
  lock.lock();
  found = entries_.find(name);
  if (found == entries_.end() || !found->second.on_disk) return nullptr;
  if (!found->second.kept) found->second.kept = copy;
  return found->second.kept;
}

void FileStore::note_problem(const std::string& name, const std::string& problem) {
  {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(name);
    if (found == entries_.end() || !found->second.problem.empty()) return;
    found->second.problem = problem;
  }
  warn_(fmt::format("cannot use {}, which is kept: {}", path_of(name).string(), problem));
}

std::optional<std::string> FileStore::try_read(FileCopy& copy, std::size_t index) {
  if (index >= copy.manifest().chunks().size()) return std::nullopt;
  try {
    return copy.read(index);
  } catch (const Error& error) {
    note_problem(name_of(copy.id()), error.what());
    return std::nullopt;
  }
}

std::optional<Manifest> FileStore::manifest(const FileId& id) {
  if (const auto arriving = entry_of(id).arriving) return arriving->manifest();
  if (const auto kept = kept_copy(name_of(id))) return kept->manifest();
  return std::nullopt;
}

std::optional<std::string> FileStore::read(const FileId& id, std::size_t index) {
  const auto arriving = entry_of(id).arriving;
  if (arriving && index < arriving->manifest().chunks().size() && arriving->is_sound(index))
    return try_read(*arriving, index);
  const auto kept = kept_copy(name_of(id));
  return kept ? try_read(*kept, index) : std::nullopt;
}

bool FileStore::verify(const FileId& id, const std::function<bool()>& should_stop) {
  const auto kept = kept_copy(name_of(id));
  if (!kept) return false;
  for (std::size_t index = 0; index < kept->manifest().chunks().size(); ++index) {
    if (should_stop && should_stop()) break;
    if (!kept->is_sound(index) && !try_read(*kept, index)) break;
  }
  return kept->is_whole();
}

std::uint64_t FileStore::repairs() const {
  const std::lock_guard lock(mutex_);
  return repairs_;
}

std::uint64_t FileStore::arrivals() const {
  const std::lock_guard lock(mutex_);
  return arrivals_;
}

std::uint64_t FileStore::arrivals(const FileId& id) const {
  const Entry entry = entry_of(id);
  return (entry.kept ? entry.kept->sound_chunks() : 0) +
         (entry.arriving ? entry.arriving->sound_chunks() : 0);
}

void FileStore::await_arrival(std::uint64_t seen, std::chrono::milliseconds limit) const {
  std::unique_lock lock(mutex_);
  arrived_.wait_for(lock, limit, [&] { return arrivals_ != seen; });
}

void FileStore::note_arrival() {
  const std::lock_guard lock(mutex_);
  ++arrivals_;
  arrived_.notify_all();
}

FileStore::Arrival::Arrival(FileStore& store, Manifest manifest, Medium medium)
    : store_(store),
      medium_(medium),
      draft_(medium == Medium::kDisk ? DraftFile(store.folder_) : DraftFile()),
      copy_(std::make_shared<FileCopy>(draft_.file(), std::move(manifest))) {
  {
    const std::lock_guard lock(store_.mutex_);
    store_.entries_[name_of(copy_->id())].arriving = copy_;
  }
  store_.note_arrival();
}

FileStore::Arrival::~Arrival() {
  const std::lock_guard lock(store_.mutex_);
  store_.entries_[name_of(copy_->id())].arriving.reset();
}

void FileStore::Arrival::take_local_chunks(const std::function<bool()>& should_stop) {
  std::vector<std::string> names;
  {
    const std::lock_guard lock(store_.mutex_);
    for (const auto& [name, entry] : store_.entries_) names.push_back(name);
  }
  std::multimap<Digest, std::pair<std::shared_ptr<FileCopy>, std::size_t>> places;
  for (const std::string& name : names) {
    const auto other = store_.kept_copy(name);
    for (std::size_t index = 0; other && index < other->manifest().chunks().size(); ++index)
      places.emplace(other->manifest().chunks()[index].digest, std::pair(other, index));
  }
  const auto& chunks = copy_->manifest().chunks();
  for (std::size_t index = 0; index < chunks.size() && !should_stop(); ++index) {
    const auto [first, end] = places.equal_range(chunks[index].digest);
    for (auto place = first; place != end && !copy_->is_sound(index); ++place) {
      if (const auto bytes = store_.try_read(*place->second.first, place->second.second))
        write(index, *bytes);
    }
  }
}

bool FileStore::Arrival::add(std::size_t index, std::string_view bytes) {
  if (digest_of(bytes) != copy_->manifest().chunks().at(index).digest) return false;
  write(index, bytes);
  return true;
}

void FileStore::Arrival::write(std::size_t index, std::string_view bytes) {
  const std::uint64_t offset = copy_->manifest().chunks()[index].offset;
  runs_ahead_ ? draft_.write_ahead(offset, bytes) : draft_.write_at(offset, bytes);
  copy_->note_sound(index, FileCopy::quick_hash(bytes));
  store_.note_arrival();
}

void FileStore::Arrival::finish() { store_.keep(draft_, copy_, medium_); }

std::string check_stored_files(const fs::path& folder) {
  for (const std::string& name : list_directory(folder)) {
    if (!names_a_file(name)) continue;
    try {
      const auto copy = open_named(folder / name);
      for (std::size_t index = 0; index < copy->manifest().chunks().size(); ++index) copy->read(index);
    } catch (const Error& error) {
      return fmt::format("cannot use {}: {}", (folder / name).string(), error.what());
    }
  }
  return {};
}

}  // namespace gracetree::cluster
