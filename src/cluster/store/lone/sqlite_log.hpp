// The lone log as releases up to 0.5.0 kept it: one SQLite file, with no checksums and no second copy.
#pragma once

#include "cluster/store/lone/batch_store.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster::lone {

/// Changes no file.
class SqliteLog {
 public:
  /// Throws Malformed if the head or the ledger is lost.
  explicit SqliteLog(fs::path file);

  /// Empty if nothing was ever written.
  [[nodiscard]] const std::string& head() const { return start_.head; }
  /// Null if the batch is lost.
  [[nodiscard]] protocol::Frame batch(std::uint64_t number) const;
  /// Fills a new SegmentFolder. Throws Malformed if a root could not start from the copy.
  void copy_to(const fs::path& folder) const;

 private:
  fs::path file_;
  std::unique_ptr<Store> indexed_;
  std::unique_ptr<Store> unindexed_;  // Null if the table's own pages are damaged.
  protocol::StoreReply start_;
};

}  // namespace gracetree::cluster::lone
