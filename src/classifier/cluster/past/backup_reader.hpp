// Builds the tables and settings that a backup has at one moment.
#pragma once

#include "classifier/cluster/past/scratch_replica.hpp"
#include "cluster/history/index.hpp"
#include "gracetree/classifier/backup.hpp"

namespace gracetree::classifier {

struct BackedUpState {
  std::unique_ptr<ScratchReplica> tables;
  protocol::Settings settings;
  std::uint64_t cluster = 0;
  protocol::LogPoint point;
  LogTime time{};

  BackupContents contents() const {
    return {{cluster::Position{point.position.value}, time},
            list_tables(tables->domain()),
            list_sets(tables->domain())};
  }
};

// Checks every file of the backup first, so damage is refused even where this moment does not need the file.
// Throws InputError.
BackedUpState read_backup(const std::filesystem::path& folder, std::optional<LogTime> at_time);

}  // namespace gracetree::classifier
