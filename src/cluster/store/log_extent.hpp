// Checks that one of three coordinators' disks has the whole log, before a replica is given up for it.
//
// Only a running etcd can say which batches it has, and only a stopped agent's archive can be read. So etcd
// is asked first. A batch that leaves it after that has just been flushed by the archives.
#pragma once

#include <filesystem>

#include "cluster/protocol/types.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

struct LogExtent {
  std::uint64_t erased = 0;    ///< Batches that the log no longer needs.
  protocol::LogPoint evicted;  ///< The end of those that have left etcd.
  std::uint64_t batches = 0;
  std::uint64_t entries = 0;  ///< Of etcd's own log.

  /// Asks the etcd of a coordinator that runs on this machine. Empty if that fails.
  static std::optional<LogExtent> ask(const Config& config, MemberIndex coordinator);
  /// Reads that coordinator's folder, once its agent has stopped. False also if it cannot be read.
  [[nodiscard]] bool is_on_disk(const std::filesystem::path& folder) const;
};

}  // namespace gracetree::cluster
