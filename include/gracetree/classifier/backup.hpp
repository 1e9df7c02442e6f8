// Backing up a whole cluster, and restoring it into a new one. See docs/guide/backups.md.
//
//   create_backup(config, config.index_of("host0"), "/backups/monday");
//   restore_backup(new_config, new_config.index_of("host0"), "/backups/monday");
//
// A backup has every table and address set with its revision, as of one position of the log, and the
// cluster's settings. It has no keys and no hosts. Costs: a coordinator writes one checkpoint. Verifying and
// restoring build the tables in this process, in about 50 bytes a rule.
#pragma once

#include "gracetree/classifier/sets.hpp"

namespace gracetree::classifier {

// How far a backup goes. It has every change through the position, and every one accepted before the time.
struct BackupEnd {
  cluster::Position position{};
  LogTime time{};
};

struct BackupOptions {
  // How long the cluster may go without a root or a coordinator that answers.
  std::chrono::milliseconds timeout{10'000};
  // Goes on adding the log, within about a second, until `stop` is requested. It waits out the cluster's
  // failures.
  bool follow = false;
  std::stop_token stop{};
  std::function<void(const BackupEnd&)> saved{};  // is called whenever a follower has more on the disk
  std::function<void(const std::string& why)> stalled{};  // and after each `timeout` in which it got nothing
  // No coordinator had the log that came next, so a follower has taken a fresh copy. No moment between these
  // two times can be restored.
  std::function<void(LogTime after, LogTime before)> skipped{};
};

// Goes through a running member on this machine. If the folder has a backup of this cluster, the new state is
// added to it. Throws cluster::Error, which leaves the folder's earlier backup as it was.
BackupEnd create_backup(const cluster::Config& config, cluster::MemberIndex member,
                        const std::filesystem::path& folder, const BackupOptions& options = {});

struct BackupContents {
  BackupEnd end;
  std::vector<TableInfo> tables;
  std::vector<SetInfo> sets = {};
};

// Reads all of the backup, and builds the tables as a restore would. Throws InputError, naming the file, if
// the backup is not whole.
BackupContents verify_backup(const std::filesystem::path& folder);

struct RestoreOptions {
  std::optional<LogTime> at_time{};  // by default, the backup's end
  std::chrono::milliseconds timeout{10'000};
};

// Fills a running cluster that has had no change, through a host on this machine. Throws InputError, having
// changed nothing, if the backup is not whole, does not fit, or the cluster has data. After a cluster::Error
// or a kill, TableInfo::unfinished_restore is set, and the same call goes on from there.
BackupContents restore_backup(const cluster::Config& config, cluster::MemberIndex host,
                              const std::filesystem::path& folder, const RestoreOptions& options = {});

}  // namespace gracetree::classifier
