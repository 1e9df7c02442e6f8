// Decides which checkpoints to log, and how far to trim the log.
//
// - A checkpoint is logged once a majority has flushed it, so it survives the loss of any minority of the
// disks.
// - The log is trimmed only to such a checkpoint, and only to one that every member has passed, so a member
//   that reads never needs a restore. It need not be the newest, which readers with long sections never
//   reach.
// - If blocks are reclaimed by host, the members that are behind hold the log only within a budget.
// - A majority must list that checkpoint or a later one just then, since disks may have been replaced.
#pragma once

#include "cluster/protocol/coordinator/root_state.hpp"

namespace gracetree::protocol {

class Trimmer {
 public:
  explicit Trimmer(const RootState& root) : root_(root) {}

  /// The newest checkpoint that enough checkpointers list, unless it is logged already.
  [[nodiscard]] std::optional<Publish> next_publish() const;
  /// A host will soon ask for the log after `awaited_after` batches.
  [[nodiscard]] std::optional<Trim> next_trim(Position complete, std::uint64_t awaited_after) const;

 private:
  [[nodiscard]] bool is_pressed() const;

  const RootState& root_;
};

}  // namespace gracetree::protocol
