// One coordinator's own copy of the log: an unbroken run of batches, each of them committed by etcd.
#pragma once

#include <map>
#include <mutex>

#include "cluster/store/batch_files.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster {

using Batches = std::vector<std::shared_ptr<const protocol::Batch>>;

/// Any thread may read, or look for a missing file; one makes the other calls. Damage throws Malformed.
class Archive {
 public:
  /// The archive holds the batches after `erased`, through `through`.
  struct Span {
    std::uint64_t erased = 0;
    std::uint64_t through = 0;
    std::uint64_t hash = 0;  ///< Of the log through that batch; 0 if the archive has begun afresh there.
  };

  struct Page {
    std::vector<protocol::Frame> values;
    std::vector<std::string_view> frames;  ///< The batches, inside `values`.
  };

  explicit Archive(const std::filesystem::path& folder);

  /// The page ends before a batch whose file is missing.
  [[nodiscard]] Page read(const protocol::KeyRange& range) const;
  /// Null if the archive lacks that batch, or its file.
  [[nodiscard]] std::shared_ptr<const protocol::Batch> batch(std::uint64_t number) const;
  /// Reads the batches after that many, and says whether they lead to `end`.
  [[nodiscard]] bool leads_to(protocol::LogPoint end, std::uint64_t after) const;
  /// The first of its batches whose file has gone.
  [[nodiscard]] std::optional<protocol::LogPoint> find_missing_file() const;
  /// Throws Malformed if its database has been deleted or replaced since it was opened.
  void require_in_place() const;
  [[nodiscard]] Span span() const { return span_; }
  /// Drops some of the batches through `erased`, and adds `batches`, which follow both those and span().
  /// They are on disk when it returns.
  void update(std::uint64_t erased, const Batches& batches);
  [[nodiscard]] std::uint64_t bytes() const { return store_->health().database_bytes + files_.bytes(); }

 private:
  /// Also takes in what the store then holds.
  void execute(protocol::StoreRequest request);
  void make_room_for(const Batches& batches);
  [[nodiscard]] protocol::Frame store_value(const protocol::Batch& batch) const;

  BatchFiles files_;
  std::unique_ptr<Store> store_;
  std::map<fs::path, File> sqlite_files_;
  std::string head_;
  Span span_;
  mutable std::mutex in_files_mutex_;
  std::vector<protocol::LogPoint> in_files_;  // Its batches that are files.
};

}  // namespace gracetree::cluster
