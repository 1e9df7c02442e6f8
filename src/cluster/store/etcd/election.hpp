// Calls etcd's elections. etcd's own timeout cannot tell a leader that waits for its disk from a dead one,
// and no election ends if a flush outlasts it. So that timeout is long, and the agents look for a leader by
// questions that need no disk. Members still vote by Raft's rules, so a needless election costs only time.
#pragma once

#include <spdlog/logger.h>

#include <atomic>

#include "cluster/store/etcd/client.hpp"
#include "cluster/store/etcd/flush_gauge.hpp"
#include "cluster/store/etcd/peer_port.hpp"
#include "cluster/store/etcd/voters.hpp"

namespace gracetree::cluster::etcd {

/// For a member that was started alone, and so has no rival. If it lists one voter, tells it to campaign now
/// and returns true. The list changes while the member replays its log, so a repeat may be needed, and is
/// harmless. Does not throw.
bool hasten_election(const Config& config, MemberIndex self);

/// Has the member campaign now, whether or not it has a leader. `port` is its own.
void stand_for_election(PeerPort& port);

/// Has this coordinator's member stand for election when it has no leader, and could win. That is when:
///  - no member says that it leads, or the leader's disk is far slower than a quorum's, or its port for peers
///    cannot be reached;
///  - no member can read, as one could that reaches a leader which this coordinator does not;
///  - enough other voters answer.
/// Members stand in the order of their ids, and each waits twice as long after each try.
class Elector {
 public:
  /// `voters` is called on the elector's thread.
  Elector(const Config& config, MemberIndex self, std::function<Voters()> voters, const FlushGauge& gauge,
          spdlog::logger& log);
  ~Elector();

  /// For when etcd is late. It looks on a thread of its own. Any thread may call it.
  void look_soon() { alarm_.ring(); }

 private:
  using Clock = std::chrono::steady_clock;

  enum class Role : std::uint8_t {
    kAbsent,
    kStarting,    ///< It answers only its peers, as it does until it has applied a proposal of its own.
    kLeaderless,  ///< It does not lead, and cannot read.
    kFollower,
    kLeader,
  };
  struct Finding {
    Role role = Role::kAbsent;
    Electorate electorate;
    bool votes = false;
  };
  using Findings = std::map<Coordinator, Finding>;

  void run();
  void stand_while_leaderless();
  bool is_leader_cut_off(const Findings& found);
  [[nodiscard]] bool accepts_peers(Coordinator member) const;
  Findings look();
  Finding examine(Coordinator member);
  void note_answer();
  [[nodiscard]] bool look_is_over() const;
  [[nodiscard]] bool has_slow_disk(Coordinator member) const;
  /// How many members stand before this one. Empty if it must not stand.
  std::optional<int> rank_among(const Findings& found);
  void stand(const Electorate& expected);

  const Config& config_;
  MemberIndex place_;
  Coordinator self_;
  std::function<Voters()> current_voters_;
  Voters voters_;
  const FlushGauge& gauge_;
  spdlog::logger& log_;
  Alarm alarm_;
  std::map<Coordinator, std::unique_ptr<Client>> clients_;
  Electorate last_electorate_;  // This member's, in the look before.
  Clock::time_point leader_trusted_until_;

  // Of the look that is under way, which has a thread for each member.
  Clock::time_point look_began_;
  bool doubts_leader_ = false;         // A member says that it leads, and yet took no connection.
  std::chrono::milliseconds slack_{};  // Added to its times, for this machine's own slowness.
  std::chrono::milliseconds longest_look_{};
  std::atomic<Clock::duration> look_lasts_{};
  std::atomic<std::size_t> answers_ = 0;
  std::atomic<bool> leader_found_ = false;

  std::thread thread_;
};

}  // namespace gracetree::cluster::etcd
