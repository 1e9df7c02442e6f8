// Decides when one coordinator writes a checkpoint, and which of another's it copies.
//
// One writes and the others copy, so that hosts all want the same file and a busy root writes none. No choice
// here bears on safety: the root logs only a checkpoint that two coordinators have flushed.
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
    std::optional<Address> from;
  };

  CheckpointPolicy(const Config& config, Address self);

  void heard(Address checkpointer, const CheckpointerNews& news, Time now);
  /// A member cannot go on without a checkpoint at this position or later.
  void note_need(Position at_least) { needed_ = std::max(needed_, at_least); }

  /// `own` is what this coordinator tells the others.
  [[nodiscard]] std::optional<Copy> to_copy(const CheckpointerNews& own, const Ledger& ledger,
                                            Time now) const;
  /// For when there is nothing to copy. `applied` is the replica's point. A yes starts the pause to the next.
  bool should_write(const CheckpointerNews& own, const Ledger& ledger, const LogPoint& applied, Time now);
  [[nodiscard]] bool resting(Time now) const { return now < rested_at_; }

  /// `cost` is how much of the machine's time the attempt took.
  void wrote(Duration cost, Time now);
  void copy_failed(const FileId& file, Time now);

 private:
  enum class Need : std::uint8_t { kNone, kEarly, kUrgent };
  struct Peer {
    CheckpointerNews news;
    Time heard_at = kLongAgo;
  };

  [[nodiscard]] Need need(const CheckpointerNews& own, const Ledger& ledger, const LogPoint& applied) const;
  [[nodiscard]] bool counts(const Peer& peer, Time now) const;

  Config config_;
  const Address self_;
  std::vector<Peer> peers_;
  std::map<FileId, Time> failed_;
  Position needed_;
  std::optional<Time> due_since_;
  Time started_at_ = kLongAgo;
  std::uint64_t started_offset_ = 0;
  Time rested_at_ = kLongAgo;
};

}  // namespace gracetree::protocol
