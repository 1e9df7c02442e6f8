// One copy of a stored file, on disk or in memory: the contents, the list of chunks, and a trailer.
//
// - No byte is returned that has not just been checked against the list.
// - A copy gets its lasting name only once all of it is flushed, and is never written again. After a failed
//   write or flush the page cache proves nothing, so the draft is dropped whole.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "cluster/files/manifest.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {

/// A file that is being written. It is removed unless it is given a name.
class DraftFile {
 public:
  static constexpr std::string_view kPrefix = "draft-";

  explicit DraftFile(const fs::path& folder);
  /// In memory, for a member whose disk fails.
  DraftFile();
  DraftFile(DraftFile&& other) noexcept
      : path_(std::exchange(other.path_, {})),
        file_(std::move(other.file_)),
        unwritten_(other.unwritten_),
        ahead_(other.ahead_) {}
  DraftFile& operator=(DraftFile&&) = delete;
  ~DraftFile();

  void write_at(std::uint64_t offset, std::string_view bytes);
  /// The same, but it does not keep to the disk's pace. catch_up() does that later.
  void write_ahead(std::uint64_t offset, std::string_view bytes);
  /// False if it was stopped first.
  [[nodiscard]] bool catch_up(const std::function<bool()>& should_stop);
  /// Flush it first.
  void rename_to(const fs::path& path);
  [[nodiscard]] const std::shared_ptr<const File>& file() const { return file_; }

 private:
  fs::path path_;
  std::shared_ptr<const File> file_;
  std::uint64_t unwritten_ = 0;  // Bytes that the disk has not been asked to write.
  std::uint64_t ahead_ = 0;      // The end of what write_ahead() has written.
};

/// Thread-safe. Failures throw Error; Malformed means that bytes were read, and are wrong.
class FileCopy {
 public:
  /// No chunk counts as sound until it is read or noted.
  FileCopy(std::shared_ptr<const File> file, Manifest manifest);
  /// Reads the list of chunks.
  static std::shared_ptr<FileCopy> open(const fs::path& path);
  /// What follows the contents.
  static std::string ending_of(const Manifest& manifest);
  /// A quick hash that stands in for a chunk's SHA-256 once this process has checked that. Never zero.
  static std::uint64_t quick_hash(std::string_view bytes);

  [[nodiscard]] const FileId& id() const { return id_; }
  [[nodiscard]] const Manifest& manifest() const { return manifest_; }

  /// A chunk that fails no longer counts as sound, until it is read well again.
  std::string read(std::size_t index);
  /// A chunk that matches the list has been written.
  void note_sound(std::size_t index, std::uint64_t quick_hash);
  [[nodiscard]] bool is_sound(std::size_t index) const { return quick_hashes_.at(index) != 0; }
  [[nodiscard]] std::size_t sound_chunks() const { return sound_; }
  [[nodiscard]] bool is_whole() const { return sound_ == quick_hashes_.size(); }

 private:
  const std::shared_ptr<const File> file_;
  const Manifest manifest_;
  const FileId id_;
  std::vector<std::atomic<std::uint64_t>> quick_hashes_;  // Zero for a chunk that is not sound.
  std::atomic<std::size_t> sound_{0};
};

}  // namespace gracetree::cluster
