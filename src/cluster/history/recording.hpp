// A folder that holds an Index and all that it names. It is a backup, or a coordinator's history.
//
//   index          a heading line, the encoded Index, and the SHA-256 of both
//   ID-HASH.file   a checkpoint or a loaded file, as in the store of files
//   ID-N.batches   a stretch: each batch's size (32 bits), and then its bytes
//
// The index is replaced whole, and only after all that it names is flushed. A log file only grows. So a
// reader needs no lock, and a writer that is killed leaves the last index true.
#pragma once

#include "cluster/history/source.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::history {

std::string encode_index(const Index& index);
/// Throws Malformed, also if the parts of the index do not fit together.
Index decode_index(std::string_view bytes);
/// Empty if the folder has no index. Throws Error, naming the file, if that is damaged.
std::optional<Index> read_index(const fs::path& folder);
/// Throws Error, naming the file, if the folder holds one that belongs to another index.
void refuse_foreign_files(const fs::path& folder, const Index& index);
/// Reads all that the index names, but for one checkpoint that the caller reads itself. Throws Error, naming
/// the file, if any is missing, damaged or foreign.
void check_files(const fs::path& folder, const Index& index, const Base* skipped = nullptr);

/// Removes the folder, if it exists, without holding up other flushes.
void remove_recording(const fs::path& folder);

class FolderSource final : public Source {
 public:
  FolderSource(fs::path folder, std::uint64_t id, Span span)
      : folder_(std::move(folder)), id_(id), span_(std::move(span)) {}

  FileReader open(const FileId& file) override;
  void read_log(const LogPoint& after, const LogPoint& end, const Visit& visit) override;
  /// The same span, later.
  void update(Span span) { span_ = std::move(span); }

 private:
  /// Where the last reading has left a growing file.
  struct Place {
    std::uint64_t stretch = 0, batches = 0, offset = 0;
  };

  fs::path folder_;
  std::uint64_t id_;
  Span span_;
  Place place_;
};

/// The one writer of a folder, for one thread. Failures throw Error, and it must then be made anew.
class Recording {
 public:
  /// Goes on from the folder's index, or begins one. Removes the files that the index does not name.
  Recording(fs::path folder, const Config& config, std::uint64_t stretch_bytes);

  [[nodiscard]] const Index& index() const { return index_; }
  /// The last span, which is the one that grows.
  [[nodiscard]] const Span& span() const { return index_.spans.back(); }
  /// Where the folder keeps that file. Put it there, flushed, before a base or a batch names it.
  [[nodiscard]] fs::path path_of(const FileId& file) const;
  /// Puts the file there.
  void copy(const FileReader& file) const;

  void begin_span(const LogPoint& start, std::uint64_t time_ms);
  /// The same, but it gives up all that the folder has.
  void start_again(const LogPoint& start, std::uint64_t time_ms);
  /// It also saves.
  void add_base(Base base);
  /// Moves in the files of another recording's span, which must end where this one begins. It also saves.
  void prepend(const fs::path& folder, const Index& earlier);
  /// The batch must extend the span.
  void append(const protocol::Delivery& batch);
  /// The span has every change that was accepted before this time.
  void note_current(std::uint64_t time_ms);
  /// Gives up the oldest part of the span, until the rest takes at most so many bytes or is one stretch.
  void trim_to(std::uint64_t bytes);
  /// Flushes the log, and then the index.
  void save();
  [[nodiscard]] bool is_saved() const { return is_saved_; }

 private:
  /// Takes in the batches that a killed writer appended after its last save().
  void recover_tail();
  void note_appended(const protocol::Batch& batch);
  void remove_unnamed_files() const;

  const fs::path folder_;
  const std::uint64_t stretch_bytes_;
  File lock_;
  Index index_;
  std::optional<File> open_stretch_;
  bool is_saved_ = true;
};

}  // namespace gracetree::cluster::history
