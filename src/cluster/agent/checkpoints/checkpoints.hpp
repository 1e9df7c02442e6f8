// Writes a replica to checkpoints and rollback images, and finds a checkpoint to restore it from.
#pragma once

#include "cluster/files/member_files.hpp"

namespace gracetree::cluster {

/// Every call blocks, and belongs on the applier's thread. Failures throw, and leave no partial file.
class Checkpoints {
 public:
  /// Is given the snapshot, whose stream throws if no sound copy of some chunk can be had.
  using Restore = std::function<void(const CheckpointHeader& header, std::istream& snapshot)>;
  using Snapshot = std::function<void(std::ostream&)>;

  Checkpoints(Context& context, MemberFiles& files, const StopFlag& stop)
      : context_(context), files_(files), stop_(stop) {}

  [[nodiscard]] CheckpointHeader header_at(const protocol::LogPoint& point, LastLoads last_loads) const;
  /// Stores a checkpoint and puts it on the shelf. Any thread may call it.
  void write(const CheckpointHeader& header, const Snapshot& snapshot);
  /// Stores the bare snapshot of one part.
  Pin write_image(Replica& replica, Part part);

  /// The newest on the shelf that is whole together with its rollback image, or else the newest that is
  /// whole.
  std::optional<CheckpointFile> newest_whole();
  /// The newest that any coordinator offers, from `at_least` on, with its rollback image if any has that.
  /// A coordinator fetches and shelves it first, and falls back on the one that was logged last.
  CheckpointFile find(protocol::Position at_least);
  /// Any thread may call it.
  void note_logged(const CheckpointFile& checkpoint);
  /// Reads the file, fetching whatever is missing. `check`, if there is one, runs before each chunk and may
  /// throw.
  void load(const CheckpointFile& checkpoint, const FileFetcher::OnStall& check, const Restore& restore);
  /// The same through FileFetcher::open_parts().
  void load_parts(const CheckpointFile& checkpoint, const Restore& restore);
  /// Whether the coordinator that find() last chose said that hosts may need only parts.
  [[nodiscard]] bool is_divided() const { return is_divided_; }

 private:
  std::optional<std::pair<CheckpointOffer, MemberIndex>> best_offer(protocol::Position at_least);
  std::optional<CheckpointFile> next_to_mend(protocol::Position at_least);

  Context& context_;
  MemberFiles& files_;
  std::atomic<bool> coordinator_answered_ = true;  // When offers were last asked for.
  const StopFlag& stop_;
  bool is_divided_ = false;
  Pin fetching_;  // So that what has arrived outlasts a failed attempt.
  std::mutex logged_mutex_;
  std::optional<CheckpointFile> logged_;
  std::size_t tries_to_mend_ = 0;  // Under the same mutex.
};

/// Waits for a flushed copy of a checkpoint, and of each rollback image if `needs_image` says so of that
/// load's position. Then puts it on the shelf. Throws Error if none comes.
void shelve(MemberFiles& files, const CheckpointFile& checkpoint, const StopFlag& stop,
            const std::function<bool(protocol::Position)>& needs_image = {});

}  // namespace gracetree::cluster
