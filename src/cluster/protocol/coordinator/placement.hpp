// Where the root should run: which standby could succeed it, whether its disk calls for that, and when to
// bring the store's leader to it. None of this bears on safety.
#pragma once

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

/// Whether flushes that take this long make writers wait.
bool is_slow(const std::optional<FlushTimes>& flushes);

/// What the standbys have said of themselves in their answers to the root.
class Successors {
 public:
  struct SlowDisk {
    Address coordinator = 0;
    Duration flush{};
    Address quick_standby = 0;  ///< The first choice among those that are far quicker.
  };

  Successors(const Config& config, Address self) : config_(config), self_(self) {}

  void note_answer(Address from, const Lead& answer, Time now);
  void note_unreachable(Address peer);

  [[nodiscard]] bool is_ready(Address standby, Time now) const;
  /// Empty if no standby is ready.
  [[nodiscard]] std::optional<Address> choose(Time now) const;
  /// The disks that are slow while a majority's are far quicker, with the root's own first.
  [[nodiscard]] std::vector<SlowDisk> slow_disks(const FlushTimes& own, Time now) const;

 private:
  struct Answer {
    Time at = kLongAgo;
    bool can_succeed = false;
    std::optional<FlushTimes> flushes;
  };

  [[nodiscard]] bool is_fresh(const Answer& answer, Time now) const {
    return now - answer.at < 3 * config_.heartbeat;
  }
  [[nodiscard]] Answer answer_of(Address standby) const {
    return answers_.contains(standby) ? answers_.at(standby) : Answer{};
  }
  /// Those that are ready, in the order of preference.
  [[nodiscard]] std::vector<Address> ready(Time now) const;

  const Config& config_;
  const Address self_;
  std::map<Address, Answer> answers_;
};

/// A commit through a member of the store that does not lead takes one more round trip, and the loss of
/// either machine then stops it. So a root summons the leader. Whatever moved the leader away may do so
/// again, and each summons therefore doubles the wait before the next.
class LeaderWatch {
 public:
  /// `wanted` says how the leader should be summoned, if it should. An election is urgent.
  void note(std::optional<Summons> wanted, Time now);
  /// The caller makes the summons that this returns.
  std::optional<Summons> take_turn(Time now);

 private:
  /// Longer than the driver's news of the leader may be old.
  static constexpr Duration kShortestWait = std::chrono::milliseconds(1500);
  static constexpr Duration kLongestWait = std::chrono::minutes(5);

  std::optional<Summons> wanted_;
  Time wanted_since_;
  Time summoned_at_ = kLongAgo;
  Duration wait_ = kShortestWait;
};

}  // namespace gracetree::protocol
