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

  [[nodiscard]] bool is_checkpointer(const Child& child) const {
    return config.coordinators.is_one(child.address);
  }
  /// How many coordinators must have flushed a file before the log relies on it.
  [[nodiscard]] std::size_t copies_needed() const { return config.coordinators.majority(); }
  /// What the voters that follow this log have on their disks.
  [[nodiscard]] std::vector<const StoredFiles*> stored_files() const {
    std::vector<const StoredFiles*> all;
    for (const Child& child : children.all()) {
      if (config.coordinators.votes(child.address) && !child.unverified)
        all.push_back(&child.report.stored_files);
    }
    return all;
  }
};

}  // namespace gracetree::protocol
