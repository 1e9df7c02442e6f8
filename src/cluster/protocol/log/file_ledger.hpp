// The ledger's part about files: the staged one, the logged checkpoints, and which files must be kept.
//
// - One file is staged at a time. Each Stage ends in one Switch or one Abort, and is never logged again.
// - A file is pinned before anyone must fetch it, and stays pinned while a replica may need it: until it is
//   aborted, or until the log is trimmed past its Switch.
// - A member that is behind pins the file of each Switch that it has yet to pass. The newest has the room of
//   one load, however large. The others count as log, and may take half of its limit, so that writers keep
//   the rest.
#pragma once

#include "cluster/protocol/log/batch.hpp"

namespace gracetree::protocol {

/// How a load ended.
struct LoadEnd {
  LoadId load;
  Position switched_at;  ///< Of the Switch record, which has its own verdict. None after an Abort.
  std::string cause;     ///< Of an Abort, for people.

  static void fields(auto& self, auto& visit) { visit(self.load, self.switched_at, self.cause); }
};

class FileLedger {
 public:
  /// The Stage that has not ended yet.
  [[nodiscard]] const std::optional<Stage>& staged() const { return staged_; }
  /// How many loads have ended. Once this passes a Stage's `loads_before`, that Stage cannot be logged.
  [[nodiscard]] std::uint64_t loads_ended() const { return loads_ended_; }
  /// Null unless the load is among the last 64 that ended.
  [[nodiscard]] const LoadEnd* end_of(LoadId load) const;
  /// The files of the Switch records that are still in the log.
  [[nodiscard]] const std::map<Position, FileId>& switches() const { return switches_; }
  /// Checkpoints that two coordinators have flushed, oldest first. None is before the start of the log. Only
  /// the newest must be kept; the others are places to trim to.
  [[nodiscard]] const std::deque<CheckpointFile>& checkpoints() const { return checkpoints_; }
  /// What every coordinator must hold, or fetch: the staged file, switches(), and the newest checkpoint.
  [[nodiscard]] std::vector<FileId> pins() const;
  /// What counts against `log_limit`, if every member has passed `passed`.
  [[nodiscard]] std::uint64_t counted_as_log(Position passed, std::uint64_t log_limit) const;
  /// Whether another load would keep that within its share, and within the limit beside `log` bytes of log.
  [[nodiscard]] bool has_room_for_load(Position passed, std::uint64_t log, std::uint64_t log_limit) const;

  // For Ledger::apply.
  void stage(const Stage& stage) { staged_ = stage; }
  void switch_to(const Stage& stage, Position position);
  /// Does nothing unless a file is staged.
  void abort(std::string cause);
  void publish(const CheckpointFile& checkpoint);
  void trim(const LogPoint& through);

  static void fields(auto& self, auto& visit) {
    visit(self.staged_, self.loads_ended_, self.ends_, self.switches_, self.checkpoints_);
  }
  void after_decode();

 private:
  void end_load(LoadEnd end);
  void count(Position position, const FileId& file);

  std::optional<Stage> staged_;
  std::uint64_t loads_ended_ = 0;
  std::deque<LoadEnd> ends_;
  std::map<Position, FileId> switches_;
  std::deque<CheckpointFile> checkpoints_;

  // Derived from switches_: a running total of their files' room, and what it was before each.
  std::uint64_t loaded_ = 0;
  std::map<Position, std::uint64_t> loaded_before_;
};

}  // namespace gracetree::protocol
