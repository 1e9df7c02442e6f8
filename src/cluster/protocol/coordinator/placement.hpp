// Where the root should run: which standby could succeed it, whether its disk calls for that, and when to
// bring the store's leader to it. None of this bears on safety.
#pragma once

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

/// What the standbys have said of themselves in their answers to the root.
class Successors {
 public:
  Successors(const Config& config, Address self)
      : config_(config), self_(self), answers_(config.coordinators) {}

  void note_answer(Address from, const Lead& answer, Time now);
  void note_unreachable(Address peer);

  [[nodiscard]] bool is_ready(Address standby, Time now) const;
  /// Empty if no standby is ready.
  [[nodiscard]] std::optional<Address> choose(Time now) const;
  /// The standby to give way to, if this root's disk is slow while a majority's are far quicker.
  [[nodiscard]] std::optional<Address> choose_quicker(const std::optional<FlushTimes>& own, Time now) const;

 private:
  struct Answer {
    Time at = kLongAgo;
    bool can_succeed = false;
    std::optional<Duration> flush;
  };

  /// Those that are ready, in the order of preference.
  [[nodiscard]] std::vector<Address> ready(Time now) const;

  const Config& config_;
  const Address self_;
  std::vector<Answer> answers_;
};

/// A commit through a member of the store that does not lead takes one more round trip, and the loss of
/// either machine then stops it. So a root summons the leader. Whatever moved the leader away may do so
/// again, and each summons therefore doubles the wait before the next.
class LeaderWatch {
 public:
  /// `is_apart` says that another member leads, and that the store is otherwise well.
  void note(bool is_apart, Time now);
  /// If it returns true, the caller summons the leader.
  bool take_turn(Time now);

 private:
  /// Longer than the driver's news of the leader may be old.
  static constexpr Duration kShortestWait = std::chrono::milliseconds(1500);
  static constexpr Duration kLongestWait = std::chrono::minutes(5);

  std::optional<Time> apart_since_;
  Time summoned_at_ = kLongAgo;
  Duration wait_ = kShortestWait;
};

}  // namespace gracetree::protocol
