// One machine's part in loads: its loader, its copies of files, and the building of a staged one.
#pragma once

#include "cluster/protocol/host/host.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "harness/sim/world.hpp"

namespace gracetree::sim {

class Loads {
 public:
  enum class Loader : std::uint8_t {
    kRunning,
    kPaused,
    kDying,  ///< It has been killed, and its agent sees nothing amiss.
  };

  Loads(World& world, Address self) : world_(world), self_(self) {}

  /// A loader hands this host's agent a new file, unless it has one at work.
  void begin();
  void signal_loader(Loader state);
  /// The loader dies, and its connection closes.
  void kill_loader();
  /// What was being fetched or built is lost, as is the loader's connection.
  void agent_died();
  void lose_disk() { files_.clear(); }
  /// To be called now and then while the agent runs.
  void poll(Host& host, Incarnation incarnation, Session session);
  /// Whether the replica can apply the Switch to this file now. Otherwise the file is fetched and built
  /// first.
  bool can_switch(const Stage& stage);

  [[nodiscard]] bool loading() const { return own_.has_value(); }
  [[nodiscard]] bool has(const FileId& file) const { return files_.contains(file); }
  [[nodiscard]] std::vector<FileId> flushed() const {
    return {flush_stalls ? files_.end() : files_.begin(), files_.end()};
  }

  bool short_of_room = false;
  bool arriving = false;      ///< It says that more of the staged file keeps coming.
  bool second_hand = false;   ///< And that it comes from a coordinator.
  bool lags = false;          ///< As an origin, it never gets the latest records.
  bool flush_stalls = false;  ///< Files are fetched and built, but none is listed as flushed.
  std::uint64_t needed_bytes = 0;
  Duration fetch_time = 50ms;
  Duration build_time = 100ms;
  std::vector<std::string> endings;  ///< What this host's loaders were told: "switched", or a cause.

 private:
  [[nodiscard]] bool is_checkpointer() const { return self_ < world_.setup.config.coordinators.founders(); }
  void poll_own(Host& host, const FileLedger& ledger, Incarnation incarnation, Session session);
  /// Each returns whether it is done, and otherwise starts or goes on.
  bool fetch(const FileId& file);
  bool build(const Stage& stage);

  World& world_;
  Address self_;
  std::set<FileId> files_;  ///< On the disk.
  std::optional<Stage> own_;
  Loader loader_ = Loader::kRunning;
  Position confirmed_;
  std::map<FileId, Time> fetched_at_;
  std::map<LoadId, Time> built_at_;
};

}  // namespace gracetree::sim
