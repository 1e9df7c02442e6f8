// Where a coordinator commits the log: etcd, or a log of its own when there is one coordinator.
#pragma once

#include <spdlog/logger.h>

#include <filesystem>
#include <functional>

#include "cluster/protocol/log/store.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

struct Context;

struct StoreHealth {
  bool serving = false;  ///< What it acknowledges is on enough disks.
  int pid = 0;           ///< Of etcd.
  std::uint64_t database_bytes = 0;
  bool lacks_log = false;  ///< This disk has yet to get a part of the log.
  bool has_quorum = true;
  bool needs_word = false;  ///< Only `coordinators vouch`, or an absent coordinator, can end its wait.
  /// The version of the list of coordinators, if etcd has a quorum and no member that this list has removed.
  std::optional<std::uint64_t> settled_list;
  std::string detail;  ///< What it waits for, if anything.
};

/// Thread-safe.
class Store {
 public:
  virtual ~Store() = default;
  /// Blocks for a few seconds at most. Throws if the request failed, whether or not it took effect.
  virtual protocol::StoreReply execute(const protocol::StoreRequest& request) = 0;
  /// For the event loop. Starts a write that reads no range, if that needs no thread, and returns whether it
  /// did. A later handler of the loop then gives `done` the reply, which has no id and may be an error.
  virtual bool start_write(const protocol::StoreRequest& /*request*/,
                           const std::function<void(protocol::StoreReply)>& /*done*/) {
    return false;
  }
  /// The current head, if that takes no wait.
  [[nodiscard]] virtual std::optional<std::string> head_at_hand() { return std::nullopt; }
  /// As protocol::CoordinatorDriver::store_allowance(). For the event loop, which calls it at least once a
  /// heartbeat while a request is open.
  virtual std::chrono::milliseconds allowance() { return {}; }
  /// As protocol::CoordinatorDriver::store_state() and summon_store_leader(). Neither blocks. `ended` may
  /// be called on any thread.
  [[nodiscard]] virtual protocol::StoreState state() { return {}; }
  virtual void summon_leader(protocol::Summons /*how*/, const std::function<void()>& ended) { ended(); }
  [[nodiscard]] virtual StoreHealth health() const = 0;
  /// Looks at the disk, and says which batch's file has gone from it. Empty if none has.
  [[nodiscard]] virtual std::string find_vanished_file() const { return {}; }

  // The rest serve a lone coordinator that grows to three, and are for the event loop. See growing_store.hpp.

  /// To be called a few times a second.
  virtual void tend() {}
  /// Says whether etcd may take over the log as soon as it has a copy. False if it is too late to forbid
  /// that.
  virtual bool allow_move(bool /*allowed*/) { return true; }
  [[nodiscard]] virtual bool has_moved() const { return false; }
};

/// All that it reads is on the disk, whatever became of the last process to write the file. It throws
/// Malformed if the file is damaged, and never for a call that failed.
std::unique_ptr<Store> open_local_store(const std::filesystem::path& file);
/// Starts and tends this coordinator's etcd member, agreeing with the others.
std::unique_ptr<Store> open_etcd_store(Context& context);
/// The one of these that the number of coordinators calls for. Throws Error if the folder holds the other
/// kind.
std::unique_ptr<Store> open_store(Context& context);

}  // namespace gracetree::cluster
