// The batches that a root has proposed and the store has yet to commit.
//
// Where the coordinators are distant, a commit is mostly travel, so the next need not wait for it. Beside the
// committed ledger the root then needs a second one, which looks ahead through the proposed batches.
//
// - Only the making of the next batch reads the proposed ledger. Whatever a host is told, and whatever
//   decides a free, comes from the committed one.
// - A batch is committed only after all that were proposed before it: see log_store.hpp.
// - Nothing follows a batch that changes members, settings or tables until that batch is committed. So the
//   two ledgers agree on all of those whenever a batch is made.
//
// Where disks take the time, overlapping commits only wait for each other's flushes, so they go one at a
// time. See journal/shorter-commits.md.
#pragma once

#include <deque>

#include "cluster/protocol/coordinator/root_state.hpp"

namespace gracetree::protocol {

class Pipeline {
 public:
  struct Proposal {
    std::shared_ptr<const Batch> batch;
    Time queued_at;  ///< When its oldest run reached the root.
    Time proposed_at;
    bool left_runs = false;  ///< It was too full for all that waited.
  };

  /// What each write says besides its batch.
  struct Envelope {
    std::uint64_t usual_bytes = 0;
    const Losses& losses;
    bool sure = false;
  };

  explicit Pipeline(RootState& root) : root_(root), proposed_(root.ledger) {}

  /// The round trip in which the store's leader hears a majority. Zero if it is unknown.
  void set_distance(Duration round_trip) { distance_ = round_trip; }
  /// Whether a batch may be proposed now, though the store is still writing earlier ones.
  bool has_room(std::uint64_t usual_bytes, PollClock& clock) const;
  /// Applies the last proposal to the proposed ledger, as its commit otherwise will. To be called before a
  /// batch is made to follow it.
  void look_ahead();
  /// Starts its write, unless it needs several and others are under way.
  void propose(Proposal proposal, const Envelope& envelope, Time now);
  /// While the store is idle: the next write of the batch that waits, or else a write of the head alone.
  void write(const Envelope& envelope, Time now);
  /// The oldest proposal, if the store's head has reached it.
  std::optional<Proposal> take_committed();

  [[nodiscard]] const Ledger& proposed() const { return proposed_; }
  [[nodiscard]] bool empty() const { return open_.empty(); }
  [[nodiscard]] std::uint64_t bytes() const {
    return empty() ? 0 : open_.back().batch->point.offset - root_.ledger.point().offset;
  }

 private:
  RootState& root_;
  Ledger proposed_;
  std::deque<Proposal> open_;
  bool is_closed_ = false;  ///< Nothing may follow the last of those.
  bool has_overlapped_ = false;
  Duration distance_{};
};

}  // namespace gracetree::protocol
