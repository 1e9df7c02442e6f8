// `down --drop-replicas` gives up the changes that the log has lost, but a coordinator's checkpoints may
// still hold them. Restored, such a checkpoint would report the loss again.
//
// So that command leaves a mark in the folder. An agent that finds the mark neither restores nor offers a
// checkpoint until a root has judged them. It sets aside only those that the root knows to be of another
// history. A host that finds the mark sets aside a cache that the log does not extend.
#pragma once

#include <asio/steady_timer.hpp>
#include <functional>

#include "cluster/files/checkpoint_shelf.hpp"

namespace gracetree::cluster {

struct Context;

/// Leaves the mark, for a member whose agent is stopped.
void give_up_lost_changes(const fs::path& folder);
bool has_given_up_lost_changes(const fs::path& folder);
/// Removes the mark.
void keep_later_changes(const fs::path& folder);

class GivenUpChanges {
 public:
  /// Calls `then`, at once if there is no mark. Until then nothing else may use the shelf.
  GivenUpChanges(Context& context, const fs::path& folder, CheckpointShelf& shelf,
                 std::function<void()> then);

  /// What it waits for. Empty once `then` has been called.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  void ask();
  void settle(const std::vector<std::optional<bool>>& verdicts);

  Context& context_;
  const fs::path mark_;
  CheckpointShelf& shelf_;
  std::function<void()> then_;
  std::vector<protocol::LogPoint> points_;
  std::string problem_;
  std::size_t unanswered_ = 0;
  asio::steady_timer pause_;
};

}  // namespace gracetree::cluster
