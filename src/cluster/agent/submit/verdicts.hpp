// What the replica made of recent records, kept in the domain so that the verdicts outlive the agent.
//
// - A verdict is noted before the applier marks its record finished, so every finished record's is here.
// - An old verdict may be forgotten, but is never wrong. One that a receipt may still need is not forgotten
//   while the agent runs.
// - The tickets of rejected records' handlers are kept until the log marks them handled. Checkpoints carry
//   them, since a host that never applied the record may inherit the handler.
// - Each change takes effect by one store, so an agent may be killed at any instruction.
#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <span>

#include "cluster/protocol/types.hpp"
#include "gracetree/cluster_types.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

class Verdicts {
 public:
  static constexpr const char* kBarredRegion = "gracetree.barred-handlers";

  /// The verdicts of `count` consecutive positions, whose values rise by `step`.
  struct Stretch {
    std::optional<Verdict> first;  ///< Empty if they are forgotten.
    std::uint32_t step = 0;
    std::uint64_t count = 0;
  };

  /// If the domain has no verdicts yet, those of the records through `applied` count as forgotten.
  Verdicts(Domain domain, protocol::Position applied);

  /// Takes the room for barring handlers now, if the heap has it, since later it may be full.
  void expect_handlers();

  // The applier's calls.

  /// Requests may be waiting for the records through this one, so their verdicts are kept until answered().
  void keep_through(protocol::Position position) { awaited_ = position; }
  /// Positions rise, except that an interrupted record is noted again. Records with no update need no call.
  void note(protocol::Position position, Verdict verdict, bool has_handler) {
    if (newest_.at(position) != verdict) begin_run(position, verdict);
    if (has_handler && !verdict.took_effect()) bar_handler(position);
  }
  /// The log has marked this ticket handled.
  void forget_handler(protocol::Position ticket);
  /// What a checkpoint has to carry.
  [[nodiscard]] std::string save() const;
  /// Takes what save() gave after the record at `through`, or nothing for a checkpoint without verdicts. Call
  /// it while the replica is marked as half restored. Throws Malformed.
  void restore(std::string_view saved, protocol::Position through);

  // Any thread's calls, about positions that have been applied.

  /// For a record that has an update. Empty if the verdict is forgotten.
  [[nodiscard]] std::optional<Verdict> find(protocol::Position position) const {
    return find_stretch(position).first;
  }
  [[nodiscard]] Stretch find_stretch(protocol::Position position) const;
  /// Every request through this position has its answer.
  void answered(protocol::Position through);
  /// Whether the record was rejected, so that its handler must not run.
  [[nodiscard]] bool bars_handler(protocol::Position ticket) const;

 private:
  /// The verdicts from `first` until the next run: one cause, and a value that rises by `step` a position.
  struct VerdictRun {
    std::uint64_t first = 0;
    std::uint64_t value = 0;
    std::uint32_t cause = 0;
    std::uint32_t step = 0;

    [[nodiscard]] Verdict at(protocol::Position position) const {
      return {cause, value + step * (position.value - first)};
    }
  };
  struct Ring;
  struct Barred;

  void begin_run(protocol::Position position, Verdict verdict);
  void append(const VerdictRun& run);
  [[nodiscard]] std::uint64_t oldest_in_ring() const;
  [[nodiscard]] const VerdictRun& run_at(std::uint64_t number) const;
  void make_barred_list();
  void bar_handler(protocol::Position ticket);
  [[nodiscard]] std::uint64_t* find_barred(protocol::Position ticket) const;

  Domain domain_;
  // These two belong to the applier.
  VerdictRun newest_;
  protocol::Position awaited_;

  mutable std::mutex mutex_;         // Guards the rest, against this process's other threads.
  std::deque<VerdictRun> overflow_;  // The runs just before the ring's oldest.
  Ring* ring_;
  Barred* barred_;  // Null until handlers are expected, or one is barred.
};

}  // namespace gracetree::cluster
