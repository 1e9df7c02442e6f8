// Decides when one coordinator writes a checkpoint, and which of another's it copies.
//
// One writes and the others copy, so that hosts all want the same file and a busy root writes none. No choice
// here bears on safety: the root logs only a checkpoint that a majority has flushed.
//
// A copy that is too slow for the log becomes overdue, and other work goes on beside it. It is not given up,
// since every other source may be as slow.
#pragma once

#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

/// What a coordinator tells the others about its checkpoints.
struct CheckpointerNews {
  bool follows = false;  ///< Its replica is known to be of the cluster's history.
  bool is_root = false;
  bool writing = false;
  bool resting = false;  ///< Its last checkpoint cost too much for another to be worth it yet.
  std::optional<CheckpointFile> newest;  ///< Whole and flushed.

  static void fields(auto& self, auto& visit) {
    visit(self.follows, self.is_root, self.writing, self.resting, self.newest);
  }
};

class CheckpointPolicy {
 public:
  struct Copy {
    CheckpointFile checkpoint;
    std::optional<Address> from;  ///< Empty if only the log names it.
  };

  CheckpointPolicy(const Config& config, Address self);

  void heard(Address checkpointer, const CheckpointerNews& news, Time now);
  /// A member cannot go on without a checkpoint at this position or later.
  void note_need(Position at_least) { needed_ = std::max(needed_, at_least); }

  /// Whether a copy runs that is not overdue. No other work starts meanwhile.
  bool awaits_copy(const Ledger& ledger, Time now);
  /// `own` is what this coordinator tells the others. One copy at a time comes from each source.
  [[nodiscard]] std::optional<Copy> to_copy(const CheckpointerNews& own, const Ledger& ledger,
                                            Time now) const;
  /// For when there is nothing to copy. `applied` is the replica's point. A yes starts the pause to the next.
  bool should_write(const CheckpointerNews& own, const Ledger& ledger, const LogPoint& applied, Time now);
  [[nodiscard]] bool resting(Time now) const { return now < rested_at_; }

  /// `cost` is how much of the machine's time the attempt took.
  void wrote(Duration cost, Time now);
  void copy_began(const Copy& copy, Time now) { running_.push_back({copy, now}); }
  void copy_ended(const FileId& file, bool failed, Time now);

 private:
  enum class Need : std::uint8_t { kNone, kEarly, kUrgent };
  struct Peer {
    CheckpointerNews news;
    Time heard_at = kLongAgo;
  };
  struct RunningCopy {
    Copy copy;
    Time began_at;
    bool overdue = false;
  };

  [[nodiscard]] Need need(const CheckpointerNews& own, const Ledger& ledger, const LogPoint& applied) const;
  [[nodiscard]] bool counts(const Peer& peer, Time now) const;
  [[nodiscard]] bool can_wait(std::uint64_t tail) const;

  Config config_;
  const Address self_;
  std::map<Address, Peer> peers_;
  std::vector<RunningCopy> running_;
  std::map<FileId, Time> failed_;
  Position needed_;
  std::optional<Time> due_since_;
  Time started_at_ = kLongAgo;
  std::uint64_t started_offset_ = 0;
  Time rested_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
