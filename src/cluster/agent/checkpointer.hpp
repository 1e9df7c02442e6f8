// A coordinator's duty to its disk: it holds every file that the log pins, has checkpoints written or copied
// as protocol::CheckpointPolicy says, and tells the root what it has flushed.
//
// - It lists a file only while all of it is flushed and no chunk has failed since.
// - It lists a checkpoint only with the rollback image that the checkpoint names, so the log keeps a switch
//   until two coordinators hold the state from before it.
// - It lets no file be removed until it knows what the log and its own checkpoints pin.
#pragma once

#include "cluster/agent/applier.hpp"
#include "cluster/protocol/host/host.hpp"

namespace gracetree::cluster {

class Checkpointer {
 public:
  Checkpointer(Context& context, MemberFiles& files, Applier& applier);
  ~Checkpointer() { stop_.raise(); }

  /// Pins and fetches what the log says, and reports what has been flushed. `host` is null until it starts.
  void poll(protocol::Host* host);
  /// To be called a few times a second.
  void tick(protocol::Host* host);

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] std::optional<CheckpointFile> newest() const;
  [[nodiscard]] protocol::KeeperNews news() const;
  KeeperState state(protocol::Position needed);
  void ask_others();
  void watch_image();
  void start_work(const protocol::Ledger& ledger);
  void copy(const protocol::CheckpointPolicy::Copy& copy);

  Context& context_;
  MemberFiles& files_;
  Applier& applier_;
  protocol::CheckpointPolicy policy_;
  std::vector<Pin> pins_;
  std::vector<bool> asking_;  // For each coordinator.
  protocol::Holdings reported_;
  bool follows_ = false;
  bool writing_ = false;
  bool copying_ = false;

  std::optional<FileId> lost_image_;  // No member seems to have it.
  std::uint64_t arrivals_seen_ = 0;
  Clock::time_point image_awaited_since_ = Clock::now();

  StopFlag stop_;
  Workers copier_{2};
};

}  // namespace gracetree::cluster
