// Runs one coordinator's etcd member, on a thread of its own, as a RestartMachine decides.
#pragma once

#include <spdlog/logger.h>

#include <functional>
#include <thread>

#include "cluster/io/stop_flag.hpp"
#include "cluster/store/etcd/client.hpp"
#include "cluster/store/etcd/disk.hpp"
#include "cluster/store/etcd/election.hpp"
#include "cluster/store/etcd/mark.hpp"
#include "cluster/store/etcd/process.hpp"
#include "cluster/store/etcd/restart.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster::etcd {

class Supervisor {
 public:
  /// Empty if that coordinator does not answer in time.
  using Ask = std::function<std::optional<PeerState>(Coordinator, const Question&,
                                                     std::chrono::milliseconds timeout)>;
  /// Says what is wrong with the values that this etcd holds, if anything. Only one that is alone, and so
  /// takes no writes, is read whole. Throws if a call fails.
  using FindDamage = std::function<std::string(Client&, bool is_alone)>;
  /// Whether some replica is known to hold changes that this etcd lacks. Throws if a call fails.
  using IsLogLost = std::function<bool(Client&)>;

  /// Throws Error if etcd_program cannot be used. The functions are called on the supervisor's thread.
  /// While `is_quiet` and all members are well, it looks at them less often. Without `voters`, those are the
  /// cluster file's coordinators.
  Supervisor(const Config& config, MemberIndex self, spdlog::logger& log, Ask ask,
             std::function<bool()> is_root = {}, FindDamage find_damage = {}, IsLogLost is_log_lost = {},
             std::function<bool()> is_quiet = {}, std::function<Voters()> voters = {}, MarkOptions mark = {});
  /// Stops etcd, marks its folder, and seals it if a peer can vouch for it.
  ~Supervisor();

  /// Any thread may call these.
  PeerState answer(const Question& question);
  Vouching take_operators_word();
  [[nodiscard]] std::chrono::milliseconds word_delay() const;
  [[nodiscard]] PeerState state() const;
  [[nodiscard]] StoreHealth health() const;
  [[nodiscard]] Voters voters() const;
  [[nodiscard]] bool is_learner() const;
  [[nodiscard]] std::vector<Coordinator> others() const;
  /// A call to etcd is late or has failed, here or on another coordinator. Finds out why.
  void note_trouble();
  /// Of its database, as of the last probe that had a quorum.
  [[nodiscard]] std::uint64_t bytes_in_use() const { return bytes_in_use_; }
  /// As protocol::StoreState::is_apart, as of the last probe.
  [[nodiscard]] bool is_apart() const { return is_apart_; }
  [[nodiscard]] FlushGauge& gauge() { return gauge_; }

 private:
  /// Runs slow while the disks do, which lengthens all waits on it alike.
  class DiskClock {
   public:
    Time advance(std::chrono::milliseconds flush);

   private:
    Time time_ = std::chrono::steady_clock::now();
    Time read_at_ = time_;
  };

  void run();
  void follow_voters();
  void keep_files();
  void start(const Launch& launch);
  Client& client(Coordinator target);
  DiskSummary inspect();
  [[nodiscard]] std::chrono::milliseconds quorum_flush_time() const;
  [[nodiscard]] std::chrono::milliseconds flush_time() const;
  [[nodiscard]] Allowance allowance() const;
  Time machine_time() { return machine_clock_.advance(flush_time()); }
  [[nodiscard]] bool all_are_well(const Observation& seen) const;
  Observation observe(const Query& query);
  void note_releases(const Observation& seen);
  void require_fit_peers() const;
  Probe probe(Coordinator target, std::chrono::milliseconds timeout);
  void remove_logs(std::chrono::milliseconds timeout);
  void update_address(const Members& members, MemberId own);
  bool wants_to_shrink(const OwnStatus& status);
  void recount_once_idle(const OwnStatus& status);
  Peers ask_peers(std::chrono::milliseconds timeout);
  [[nodiscard]] std::chrono::milliseconds longest_round_trip() const;
  void redial(const Peers& peers);
  bool is_stranded();
  ActionResult perform(const Action& action);
  void start_alone(Generation generation);
  void refuse_if_damaged(const std::string& damage);
  void watch_for_damage();
  void launch_alone(Launch::Mode mode);
  void stop_etcd();
  bool stop_in_place();
  void shrink_outbound();
  void shrink();
  void pass_on_leadership();
  void seal();
  void follow_files();
  void publish();
  void check_running();

  const Config& config_;
  MemberIndex place_;
  Coordinator self_;
  spdlog::logger& log_;
  Ask ask_;
  std::function<bool()> is_root_;
  FindDamage find_damage_;
  IsLogLost is_log_lost_;
  std::function<bool()> is_quiet_;
  std::function<Voters()> current_voters_;
  StopFlag stop_;
  Process process_;
  Disk disk_;
  Mark mark_;
  std::string found_mark_;
  Time quorum_at_;
  bool mark_failed_ = false;
  std::vector<File> removed_logs_;  // In the last probe.
  FlushGauge gauge_;
  DiskClock machine_clock_;
  DiskClock quorum_clock_;
  std::map<Coordinator, std::unique_ptr<Client>> clients_;
  std::map<Coordinator, bool> absent_;  // Did not answer when last asked, while there has been no quorum.
  // Each peer's quickest answer, which shows its distance and not its load.
  std::map<Coordinator, std::chrono::milliseconds> round_trips_;
  bool redial_failed_ = false;
  bool leads_ = false;
  bool has_learner_ = false;
  std::atomic<bool> is_apart_ = false;
  std::uint64_t compacted_ = 0;
  Time compacted_at_;
  std::chrono::seconds lone_patience_;
  bool wants_tidy_ = false;  // The earlier folders go once the held one is found sound.
  Time check_at_;
  std::string damage_;  // The last that was warned of.
  Time bloated_since_ = std::chrono::steady_clock::now();
  std::atomic<std::uint64_t> bytes_in_use_ = 0;
  std::uint64_t revision_seen_ = 0;
  std::optional<Time> recount_at_;

  mutable std::mutex mutex_;  // Guards the next four. It is never held across I/O.
  Voters voters_;
  RestartMachine machine_;
  StoreHealth health_;
  std::set<Coordinator> unfit_for_3_6_;  // As they last said.

  Elector elector_;
  std::thread thread_;
};

}  // namespace gracetree::cluster::etcd
