// Spares etcd the election timeouts that serve nothing: a lone member's, and the one after a split vote.
// Members still vote by Raft's rules, so a needless election costs only time.
#pragma once

#include <atomic>
#include <mutex>

#include "cluster/store/etcd/client.hpp"
#include "cluster/store/etcd/command_line.hpp"

namespace gracetree::cluster::etcd {

/// For a member that was started alone, and so has no rival. If it lists one voter, tells it to campaign now
/// and returns true. The list changes while the member replays its log, so a repeat may be needed, and is
/// harmless. Does not throw.
bool hasten_election(const Config& config, MemberIndex self, Release release);

/// Gives this coordinator's member a Raft message of that type, as from itself. Throws if the member does not
/// answer.
void tell_own_member(const Config& config, MemberIndex self, const OwnStatus& own, std::uint64_t type,
                     std::uint64_t term);

/// Two members that have lost their leader may each vote for itself. Both then wait out another timeout,
/// which doubles the time of a takeover. See journal/quicker-takeover.md.
class TieBreaker {
 public:
  /// Members that take longer than `timeout` to answer may be slow to vote too, and are left alone.
  TieBreaker(const Config& config, MemberIndex self, std::chrono::milliseconds timeout)
      : config_(config), self_(self), timeout_(timeout) {}

  /// etcd has answered a request, so it has a leader.
  void note_answer() { may_call_ = true; }
  /// For when a request is overdue. If this member and another stay without a leader, this one stands, but
  /// only once between two answers. Any thread may call it, and one at a time is held for about 0.3 s. Throws
  /// as tell_own_member().
  void look();

 private:
  [[nodiscard]] std::optional<OwnStatus> status_if_leaderless(Coordinator member);

  const Config& config_;
  MemberIndex self_;
  std::chrono::milliseconds timeout_;
  std::atomic<bool> may_call_ = false;
  std::mutex mutex_;  // Guards clients_.
  std::array<std::unique_ptr<Client>, kCoordinators> clients_;
};

}  // namespace gracetree::cluster::etcd
