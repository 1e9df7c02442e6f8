// Checkpoint files: a coordinator writes them, keeps the newest two, and serves them to whoever is too far
// behind for the log.
#pragma once

#include <asio/thread_pool.hpp>
#include <map>

#include "cluster/agent/context.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/stop_flag.hpp"

namespace gracetree::cluster {

/// Every call blocks, and belongs on the applier's thread. Failures throw, and leave no partial file.
class Checkpoints {
 public:
  /// Is given the snapshot, whose stream throws if the checkpoint turns out to be damaged or cut short.
  using Restore = std::function<void(std::istream& snapshot)>;

  Checkpoints(Context& context, fs::path folder);
  ~Checkpoints();

  void write(const protocol::LogPoint& point, Replica& replica);
  /// The newest file here that is whole. Damaged ones are removed.
  std::optional<protocol::LogPoint> newest_intact();
  protocol::LogPoint load(protocol::Position position, const Restore& restore);
  /// Restores from another coordinator's file. A coordinator keeps a copy.
  protocol::LogPoint fetch(protocol::Position at_least, const Restore& restore, const StopFlag& stop);

 private:
  using Clock = std::chrono::steady_clock;

  struct Reading {
    File file;
    Clock::time_point used;
  };

  [[nodiscard]] fs::path path_of(protocol::Position position) const;
  [[nodiscard]] std::vector<protocol::Position> list() const;
  void store(protocol::Position position, const std::function<void(std::ostream&)>& fill);
  std::pair<MemberIndex, protocol::Position> find_source(protocol::Position at_least);
  void serve();
  std::string read_for_peer(protocol::Position position, std::uint64_t offset);

  Context& context_;
  fs::path folder_;
  /// Kept open, so that a slow reader can finish a file that has been replaced. Belongs to server_.
  std::map<protocol::Position, Reading> readings_;
  std::optional<asio::thread_pool> server_;
};

}  // namespace gracetree::cluster
