// Says whether one coordinator's disk holds all that is needed to rebuild the replica and to roll back.
//
// - A checkpoint is complete only with the rollback images that it names. Only a complete one is copied, is
//   listed to the root, and so lets the log be trimmed past a switch.
// - Something is given up only when every coordinator has answered that it neither has it nor can make it.
//   Waiting would then stop all trimming, and save nothing. A copy that turns up later is used after all.
// - A checkpoint that is not known (known_checkpoints.hpp) counts only once the log names it.
// - Nothing is judged by a ledger that is behind the store's, as a replaced root's may be.
#pragma once

#include "cluster/agent/apply/applier.hpp"
#include "cluster/agent/checkpoints/image_check.hpp"
#include "cluster/agent/checkpoints/known_checkpoints.hpp"

namespace gracetree::cluster {

class Inventory {
 public:
  Inventory(Context& context, ResumeState& resume, MemberFiles& files, Applier& applier);

  /// To be called a few times a second. `follows`: the replica is known to be of the cluster's history.
  void tick(bool follows);
  /// The parts that the other coordinators should be asked about, in order.
  [[nodiscard]] std::vector<Part> watched_parts() const;
  /// Empty if that coordinator did not answer.
  void heard(MemberIndex other, std::optional<CheckpointerState> state, std::vector<Part> asked_about);

  /// Null while the ledger is behind one that this agent has had.
  [[nodiscard]] const protocol::Ledger* latest_ledger() const;
  /// Null also unless it has reached the head that the store showed after this agent started.
  [[nodiscard]] const protocol::Ledger* confirmed_ledger() const;
  /// Newest first.
  [[nodiscard]] std::vector<CheckpointFile> complete() const;
  [[nodiscard]] std::optional<CheckpointFile> newest_complete() const;
  [[nodiscard]] std::optional<CheckpointFile> newest_flushed() const;
  [[nodiscard]] std::optional<protocol::Position> newest_unknown() const;
  /// The loads whose rollback images have been given up.
  [[nodiscard]] std::set<protocol::Position> given_up() const;
  /// Whether a checkpoint of the replica would be complete.
  [[nodiscard]] bool can_write_complete() const;
  /// All but the news, for CheckpointerState::question().
  [[nodiscard]] CheckpointerState state(protocol::Position needed, std::span<const Part> parts) const;
  /// What the disk lacks besides the log, for people. Empty if nothing.
  [[nodiscard]] std::string lack() const;

 private:
  using Clock = std::chrono::steady_clock;
  using Held = CheckpointShelf::Held;

  /// The search for the image of one part's newest load.
  struct ImageWatch {
    protocol::Position given_up;
    std::uint64_t arrivals = 0;
    Clock::time_point hoped_at = Clock::now();
  };

  /// Newest first.
  [[nodiscard]] std::vector<Held> known() const;
  void note_known();
  ImageCheck& check_of_replica() const;
  ImageCheck& check_of(const Held& held) const;
  /// Some of the loads whose images are lacking and have not been given up, if there are any.
  [[nodiscard]] std::vector<LastLoad> awaited(ImageCheck& check, std::size_t most = 1) const;
  [[nodiscard]] bool is_complete(const Held& held) const;
  /// The replica's list, and then those of the checkpoints.
  [[nodiscard]] std::vector<LastLoads> lists() const;
  [[nodiscard]] bool all_answer(const std::function<bool(const CheckpointerState&)>& holds) const;
  void replace_lost_image(const LastLoad& own);
  void choose_watches();
  void watch_image(Part part, ImageWatch& watch, std::span<const LastLoads> lists);

  Context& context_;
  MemberFiles& files_;
  Applier& applier_;
  KnownCheckpoints known_;
  std::map<MemberId, std::optional<CheckpointerState>> states_;  // Of each coordinator, this one too.
  bool follows_ = false;
  std::uint64_t most_batches_ = 0;                     // Of any ledger so far.
  std::map<MemberId, std::vector<Part>> asked_about_;  // For each of those states.
  std::map<Part, ImageWatch> watches_;                 // For some of the parts of which an image is lacking.
  mutable ImageCheck own_check_;
  mutable std::map<protocol::Position, ImageCheck> held_checks_;
};

}  // namespace gracetree::cluster
