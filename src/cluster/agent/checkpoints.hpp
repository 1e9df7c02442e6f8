// Checkpoint files: a coordinator writes them, keeps the newest two, and serves them to whoever is too far
// behind for the log.
#pragma once

#include "cluster/agent/checkpoint_transfer.hpp"

namespace gracetree::cluster {

/// Every call blocks, and belongs on the applier's thread. Failures throw, and leave no partial file.
class Checkpoints {
 public:
  /// Is given the snapshot, whose stream throws if the checkpoint turns out to be damaged or cut short.
  using Restore = std::function<void(std::istream& snapshot)>;

  Checkpoints(Context& context, fs::path folder);
  ~Checkpoints();

  void write(const protocol::LogPoint& point, Replica& replica);
  /// The newest file here that is whole. Damaged ones are set aside.
  std::optional<protocol::LogPoint> newest_intact();
  protocol::LogPoint load(protocol::Position position, const Restore& restore);
  /// Restores from another coordinator's file. A coordinator keeps a copy.
  protocol::LogPoint fetch(protocol::Position at_least, const Restore& restore, const StopFlag& stop);

 private:
  [[nodiscard]] fs::path path_of(protocol::Position position) const;
  [[nodiscard]] std::vector<protocol::Position> list() const;
  void store(protocol::Position position, const std::function<void(std::ostream&)>& fill);

  Context& context_;
  fs::path folder_;
  std::optional<CheckpointServer> server_;
};

}  // namespace gracetree::cluster
