// The root checks a coordinator's replica against the log, and with it the checkpoint that it was restored
// from. A replica that has outlived its agent says nothing of a checkpoint that was put into the folder
// meanwhile, which may be of another history. So the domain lists the checkpoints that its agents have held.
#pragma once

#include "cluster/agent/apply/resume_state.hpp"
#include "cluster/files/checkpoint_shelf.hpp"

namespace gracetree::cluster {

/// Belongs to the event loop.
class KnownCheckpoints {
 public:
  explicit KnownCheckpoints(ResumeState& resume)
      : resume_(resume), had_list_(resume.lists_checkpoints != 0) {}

  [[nodiscard]] bool includes(const CheckpointShelf::Held& held) const {
    const auto names_it = [&](const auto& hash) { return hash == held.checkpoint.point.hash; };
    return !held.found || !had_list_ || std::ranges::any_of(resume_.checkpoint_hashes, names_it);
  }

  /// Newest first. A kill meanwhile can leave one out, which costs only a new checkpoint.
  void set(const std::vector<CheckpointShelf::Held>& all) {
    for (std::size_t index = 0; index < resume_.checkpoint_hashes.size(); ++index)
      resume_.checkpoint_hashes[index] = index < all.size() ? all[index].checkpoint.point.hash : 0;
    resume_.lists_checkpoints = 1;
  }

 private:
  ResumeState& resume_;
  const bool had_list_;  // False in a new domain, and in one of an earlier release.
};

}  // namespace gracetree::cluster
