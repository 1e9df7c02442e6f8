// Reads the write-ahead log of a stopped etcd member, to find the most advanced of three disks.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "cluster/store/etcd/types.hpp"

namespace gracetree::cluster::etcd {

struct WalSummary {
  LogEnd end;
  std::uint64_t committed = 0;
  /// Its snapshot or a later entry makes this member a voter. Until then it has counted towards no write,
  /// whatever the leader knows.
  bool voter = false;
  /// An entry removes this member, so that it could not restart alone.
  bool removed = false;
};

/// Oldest first.
std::vector<std::filesystem::path> wal_files(const std::filesystem::path& data_directory);

/// Reads all of a stopped member's log, and checks each record, as Wal does not. Throws Malformed unless
/// that shows the log to be sound but for a torn tail.
void verify_wal(const std::filesystem::path& data_directory);

class Wal {
 public:
  /// A torn tail is ignored; other damage throws Malformed, and a failed read throws Error. It gives a sound
  /// snapshot that etcd took for broken its name back.
  explicit Wal(const std::filesystem::path& data_directory);

  /// All zero if the directory has no log.
  [[nodiscard]] const WalSummary& summary() const;

  /// The files that etcd would not read as it starts, oldest first.
  [[nodiscard]] std::vector<std::filesystem::path> spent_files() const;

  /// Records every entry of the log as committed, and drops those before its last snapshot, which etcd would
  /// read twice as it starts. A crash at any step leaves a log that etcd can open. The files must not have
  /// changed since they were read.
  ///
  /// etcd acknowledges a write without flushing the commit index, and --force-new-cluster discards the
  /// entries past that index. After a power loss those include accepted ones. Keeping entries that were never
  /// acknowledged is harmless, since their writers were told nothing.
  ///
  /// Its next entries get `least_term`, or a later one.
  void commit_whole(std::uint64_t least_term) const;

 private:
  struct Scan;
  std::shared_ptr<const Scan> scan_;
};

}  // namespace gracetree::cluster::etcd
