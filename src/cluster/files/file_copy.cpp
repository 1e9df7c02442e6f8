#include "cluster/files/file_copy.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <xxhash.h>

#include "cluster/files/removed_file.hpp"
#include "cluster/io/frames.hpp"

namespace gracetree::cluster {
namespace {

/// The last bytes of a copy. The size of the list (64 bits) comes just before.
constexpr std::string_view kTrailerText = "\ngracetree file 1\n";
constexpr std::size_t kTrailerBytes = sizeof(std::uint64_t) + kTrailerText.size();
/// A draft goes to the disk in steps, so that the log's flushes never queue behind a whole file.
constexpr std::uint64_t kWriteStepBytes = 256 << 10;

}  // namespace

DraftFile::DraftFile(const fs::path& folder)
    : path_(folder / fmt::format("{}{:016x}", kPrefix, random_id())) {
  make_directory(folder);
  file_ = std::make_shared<const File>(path_, O_RDWR | O_CREAT | O_EXCL);
}

DraftFile::DraftFile() : file_(std::make_shared<const File>(File::in_memory())) {}

DraftFile::~DraftFile() {
  if (path_.empty()) return;
  file_.reset();
  const RemovedFile removed(path_);
  std::error_code left_for_the_next_start;
  fs::remove(path_, left_for_the_next_start);
  try {
    removed.free_in_steps({});  // A draft's name that comes back is removed at the next start.
  } catch (const Error&) {      // NOLINT(bugprone-empty-catch): the rest is freed at once
  }
}

void DraftFile::write_at(std::uint64_t offset, std::string_view bytes) {
  file_->write_at(offset, bytes);
  unwritten_ += bytes.size();
  if (unwritten_ < kWriteStepBytes || path_.empty()) return;
  unwritten_ = 0;
  file_->write_behind();
}

void DraftFile::write_ahead(std::uint64_t offset, std::string_view bytes) {
  file_->write_at(offset, bytes);
  if (!path_.empty()) ahead_ = std::max(ahead_, offset + bytes.size());
}

bool DraftFile::catch_up(const std::function<bool()>& should_stop) {
  for (std::uint64_t offset = 0; offset < ahead_; offset += kWriteStepBytes) {
    if (should_stop()) return false;
    file_->write_out(offset, kWriteStepBytes);
  }
  ahead_ = 0;
  return true;
}

void DraftFile::rename_to(const fs::path& path) {
  rename_durably(path_, path);
  path_.clear();
}

FileCopy::FileCopy(std::shared_ptr<const File> file, Manifest manifest)
    : file_(std::move(file)),
      manifest_(std::move(manifest)),
      id_(manifest_.id()),
      quick_hashes_(manifest_.chunks().size()) {}

std::shared_ptr<FileCopy> FileCopy::open(const fs::path& path) {
  auto file = std::make_shared<const File>(path, O_RDONLY);
  const std::uint64_t size = file->size();
  if (size < kTrailerBytes) throw Malformed("it is cut short");
  const std::string trailer = file->read_at(size - kTrailerBytes, kTrailerBytes);
  std::string_view rest = trailer;
  const auto list_bytes = take<std::uint64_t>(rest);
  if (rest != kTrailerText || list_bytes > std::min(size - kTrailerBytes, kMaxFrameBytes))
    throw Malformed("it is cut short, damaged at its end, or of a later release");
  const std::uint64_t contents_bytes = size - kTrailerBytes - list_bytes;
  Manifest manifest = Manifest::decode(file->read_at(contents_bytes, list_bytes));
  if (manifest.bytes() != contents_bytes) throw Malformed("its list of chunks is damaged");
  return std::make_shared<FileCopy>(std::move(file), std::move(manifest));
}

std::string FileCopy::ending_of(const Manifest& manifest) {
  std::string ending = manifest.encode();
  put(ending, std::uint64_t{ending.size()});
  return ending.append(kTrailerText);
}

std::uint64_t FileCopy::quick_hash(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size()) | 1;
}

std::string FileCopy::read(std::size_t index) {
  const Manifest::Chunk& chunk = manifest_.chunks().at(index);
  try {
    std::string bytes = file_->read_at(chunk.offset, chunk.bytes);
    const std::uint64_t hash = quick_hash(bytes);
    if (hash == quick_hashes_[index]) return bytes;
    if (digest_of(bytes) != chunk.digest)
      throw Malformed(fmt::format("it is damaged near byte {}", chunk.offset));
    note_sound(index, hash);
    return bytes;
  } catch (const Error&) {
    if (quick_hashes_[index].exchange(0) != 0) --sound_;
    throw;
  }
}

void FileCopy::note_sound(std::size_t index, std::uint64_t quick_hash) {
  if (quick_hashes_.at(index).exchange(quick_hash) == 0) ++sound_;
}

}  // namespace gracetree::cluster
