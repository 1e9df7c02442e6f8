// Everything that one member does for its replica: applying the log, staging and submitting files, keeping
// checkpoints, and saying so when the replica fails.
#pragma once

#include "cluster/agent/checkpoints/checkpointer.hpp"
#include "cluster/agent/loads/load_origin.hpp"

namespace gracetree::cluster {

class ReplicaRole {
 public:
  /// `moved` is called when the applier's marks have changed.
  ReplicaRole(Context& context, Domain& domain, Replica& replica, ResumeState& resume, const fs::path& folder,
              std::function<void()> moved);

  [[nodiscard]] Applier& applier() { return applier_; }
  [[nodiscard]] const Applier& applier() const { return applier_; }

  [[nodiscard]] const MemberFiles& files() const { return files_; }
  [[nodiscard]] MemberFiles& files() { return files_; }
  [[nodiscard]] CheckpointShelf& shelf() { return files_.shelf; }

  [[nodiscard]] protocol::History history_of(const protocol::LogPoint& point) const {
    return cache_ ? cache_->history_of(point) : protocol::History{};
  }
  /// To be called whenever the host's ledger may have advanced.
  void note_seen(const protocol::Ledger* ledger) {
    if (cache_ && ledger != nullptr) cache_->note_seen({ledger->history(), ledger->point().position});
  }

  /// To be called before each poll of the host, which is null while there is none.
  void poll(protocol::Host* host);
  /// To be called ten times a second.
  void tick(protocol::Host* host);
  /// The host has left. Lets go of the loads' files, which ends their fetches.
  void note_left();

  /// Adds "replica-failed" or "replica-stuck" while either is so.
  void add_notices(std::vector<protocol::Notice>& notices) const;
  /// The same for a status. Empty if all is well.
  [[nodiscard]] std::string problem() const;
  /// Null on a host.
  [[nodiscard]] const Checkpointer* checkpointer() const { return checkpointer_ ? &*checkpointer_ : nullptr; }

 private:
  void drop_unfinished_file();
  void note_ledger(const protocol::Ledger& ledger);
  void follow_staging(protocol::Host& host, const protocol::Ledger& ledger);

  Context& context_;
  const ResumeState& resume_;
  MemberFiles files_;
  const std::unique_ptr<HostCache> cache_;  // Null on a coordinator.
  Applier applier_;
  LoadOrigin origin_;
  std::optional<Checkpointer> checkpointer_;

  protocol::LoadId announced_;               // The staged load whose origin the fetcher has been told.
  std::optional<protocol::LoadId> staging_;  // What the applier was last told to stage. Zero is nothing.
  Pin staged_file_;                          // Other hosts may fetch it from this one.
  Pin loaded_file_;                          // The next load or checkpoint may share most of its chunks.
  Applier::Trouble trouble_;                 // As of the last tick.
  unsigned ticks_in_one_call_ = 0;
};

}  // namespace gracetree::cluster
