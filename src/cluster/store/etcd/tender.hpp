// Starts and tends one coordinator's etcd member.
//
// A disk may be older than what its member once acknowledged, and nothing on it says so. So a member never
// votes again from its old disk:
//  - If the others have a quorum, it leaves their cluster, joins as a learner with an empty folder, and is
//    promoted once it has caught up.
//  - If all three are stopped, the one whose log is the most advanced restarts as a cluster of one, in a new
//    generation, and the others join it as above. An accepted write is on two disks, so it survives the loss
//    of any one.
//  - Otherwise it waits.
// An old folder is kept until its successor votes, and a member serves only among two voters or more.
#pragma once

#include <spdlog/logger.h>

#include <bitset>
#include <functional>
#include <optional>
#include <thread>

#include "cluster/io/child.hpp"
#include "cluster/io/stop_flag.hpp"
#include "cluster/store/etcd/client.hpp"
#include "cluster/store/etcd/generation.hpp"
#include "cluster/store/etcd/wal.hpp"
#include "cluster/store/store.hpp"

namespace gracetree::cluster::etcd {

enum class Phase : std::uint8_t {
  kBusy,     ///< Reading its disk, or starting alone.
  kWaiting,  ///< Its etcd is stopped, and `end` describes its disk.
  kJoining,
  kVoting,
};

/// What a tender tells the other two.
struct TenderState {
  Phase phase = Phase::kBusy;
  bool quorum = false;
  bool bloated = false;  ///< Its database waits to be shrunk.
  LogEnd end;
  std::uint64_t spell = 0;  ///< Drawn anew at each change of phase.
  /// While it waits, the newest on its disk. A tender of 0.2.0 sends none; it records none, and
  /// is no Sponsor.
  std::optional<Generation> generation;
  bool operator==(const TenderState&) const = default;

  [[nodiscard]] std::string encode() const;
  static TenderState decode(std::string_view bytes);
};

class Tender {
 public:
  /// Empty if that coordinator does not answer in time.
  using Ask = std::function<std::optional<TenderState>(MemberIndex, std::chrono::milliseconds timeout)>;

  Tender(const Config& config, MemberIndex self, spdlog::logger& log, Ask ask);
  ~Tender();

  [[nodiscard]] TenderState state() const;
  [[nodiscard]] StoreHealth health() const;

 private:
  struct Disk {
    std::filesystem::path folder;  ///< Empty if no folder ever voted.
    LogEnd end;
    std::optional<Wal> wal;
  };

  using Answers = std::vector<std::optional<TenderState>>;

  void run();
  void start_member();
  Disk keep_best_folder();
  void record(KnownGeneration& known, Generation generation);
  void start_alone(const Disk& found, Generation generation);
  Disk found_cluster();
  void launch_alone(const char* mode);
  void shrink();
  bool join_through(MemberIndex peer, const TenderState& its_state, bool restarted);
  bool make_room_for_learner(Client& peer);
  void await_promotion(Client& peer, MemberId id, bool sponsored);
  bool needs_second_start();
  void note_voters(const std::vector<ListedMember>& members);
  [[nodiscard]] bool is_stranded() const;
  Client client_of(MemberIndex member);
  void give_up_if_stranded();
  void launch(const std::string& initial_cluster, const char* mode);
  void supervise();
  [[nodiscard]] bool is_joining(const ListedMember& learner) const;
  void tidy(bool bloated);
  Answers ask_and_redial();
  static std::optional<std::chrono::seconds> patience_without_quorum(const Answers& answers);
  std::optional<TenderState> ask(MemberIndex peer) const;
  void check_running();
  std::filesystem::path new_folder() const;
  std::vector<MemberIndex> others() const;
  void enter(Phase phase, LogEnd end = {}, Generation generation = {});
  void explain(const std::string& detail);

  const Config& config_;
  MemberIndex self_;
  spdlog::logger& log_;
  Ask ask_;
  std::filesystem::path home_;
  std::filesystem::path folder_;
  Client local_;
  std::optional<Child> child_;
  std::bitset<3> absent_;  // Did not answer when last asked, while there has been no quorum.
  std::bitset<3> voters_;  // The others that vote, as far as this member knows.
  bool redial_failed_ = false;

  mutable std::mutex mutex_;  // Guards state_ and health_, which only thread_ writes.
  TenderState state_;
  StoreHealth health_;

  StopFlag stop_;
  std::thread thread_;
};

}  // namespace gracetree::cluster::etcd
