// What the parts of one root share.
#pragma once

#include "cluster/protocol/children.hpp"
#include "cluster/protocol/log/log_store.hpp"

namespace gracetree::protocol {

struct RootState {
  Config config;  ///< With the settings of the ledger.
  CoordinatorDriver& driver;
  LogStore& store;
  Ledger ledger;  ///< At the last committed batch,
  LogCache log;   ///< as is this.
  Children children{config, driver, log, store.head().owner};
  std::optional<std::uint64_t>
      damaged_after;  ///< The batches before the last stored one that failed its hash.

  [[nodiscard]] bool is_checkpointer(const Child& child) const { return child.address < config.coordinators; }
  /// How many coordinators must have flushed a file before the log relies on it.
  [[nodiscard]] std::size_t copies_needed() const { return std::min<std::size_t>(2, config.coordinators); }
  /// What the checkpointers that follow this log have on their disks.
  [[nodiscard]] std::vector<const StoredFiles*> stored_files() const {
    std::vector<const StoredFiles*> all;
    for (const Child& child : children.all()) {
      if (is_checkpointer(child) && !child.unverified) all.push_back(&child.report.stored_files);
    }
    return all;
  }
};

}  // namespace gracetree::protocol
