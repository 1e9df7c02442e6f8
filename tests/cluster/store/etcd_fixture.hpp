// Three supervisors, each with a real etcd.
#pragma once

#include <spdlog/sinks/stdout_sinks.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <csignal>

#include "cluster/store/etcd/supervisor.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster::etcd {

template <typename Call>
bool succeeds(Call call) {
  try {
    call();
    return true;
  } catch (const Unavailable&) {
    return false;
  }
}

class Etcd : public testing::Test {
 protected:
  static void put_64_mib(Client& client, const std::string& head) {
    const auto bulk = std::make_shared<const std::string>(1 << 20, 'x');
    for (int i = 0; i < 64; ++i) {
      const protocol::StoreRequest request{.if_head = head, .puts = {{fmt::format("a{}", i), bulk}}};
      ASSERT_TRUE(eventually([&] { return succeeds([&] { client.transact(request); }); }));
    }
  }

  Etcd() { config_.issue_certificates(); }
  ~Etcd() override { stop_all(); }

  void start(MemberIndex member) {
    auto supervisor = std::make_unique<Supervisor>(
        config_, member, logs_[member],
        [this, member](MemberIndex peer, const Question& question, auto) {
          const std::lock_guard lock(mutex_);
          if (member == 0) note_question();
          auto state =
              supervisors_[peer] ? std::optional(supervisors_[peer]->answer(question)) : std::nullopt;
          if (!state && member == hears_a_joiner_) state = PeerState{.phase = Phase::kJoining};
          if (state && nobody_joins_) state->quorum = false;
          return state;
        },
        nullptr, nullptr, nullptr, [this] { return is_quiet_.load(); },
        [this, member] {
          ++rounds_[member];
          return Voters::of(config_);
        });
    const std::lock_guard lock(mutex_);
    supervisors_[member] = std::move(supervisor);
  }

  void note_question() {
    const auto now = std::chrono::steady_clock::now();
    if (now - std::exchange(asked_at_, now) >= 1s) ++long_rests_;
  }

  /// As a crash would leave it.
  void stop(MemberIndex member) {
    stop_cleanly(member);
    if (!fs::exists(disk(member))) return;
    for (const auto& folder : fs::directory_iterator(disk(member))) {
      if (folder.is_directory()) fs::remove(folder.path() / "seal");
    }
  }

  void stop_cleanly(MemberIndex member) {
    std::unique_ptr<Supervisor> ending;  // Destroyed after the lock is released.
    const std::lock_guard lock(mutex_);
    ending.swap(supervisors_[member]);
  }

  void stop_all() {
    for (const auto& supervisor : supervisors_) {
      if (const pid_t pid = supervisor ? supervisor->health().pid : 0; pid != 0) ::kill(pid, SIGSTOP);
    }
    for (MemberIndex member = 0; member < 3; ++member) stop(member);
  }

  void start_all() {
    for (MemberIndex member = 0; member < 3; ++member) start(member);
    for (MemberIndex member = 0; member < 3; ++member) ASSERT_TRUE(comes_to_serve(member));
  }

  bool comes_to_serve(MemberIndex member) {
    return eventually([&] { return supervisors_[member]->health().serving; });
  }

  /// Never 0, which kill() takes for this process's whole group.
  pid_t pid_of(MemberIndex member) {
    pid_t pid = 0;
    if (!eventually([&] { return (pid = supervisors_[member]->health().pid) != 0; }))
      throw Error("the member runs no etcd");
    return pid;
  }

  /// Returns once every thread of its etcd has stopped.
  pid_t pause(MemberIndex member) {
    const pid_t pid = pid_of(member);
    ::kill(pid, SIGSTOP);
    siginfo_t stopped{};
    EXPECT_EQ(::waitid(P_PID, pid, &stopped, WSTOPPED | WEXITED | WNOWAIT), 0);
    return pid;
  }

  /// For a moment after its etcd has ended, a member may still say that it serves.
  bool serves_after_signal(MemberIndex member, int signal) {
    const pid_t earlier = pid_of(member);
    ::kill(earlier, signal);
    return eventually([&] {
      const StoreHealth health = supervisors_[member]->health();
      return health.serving && health.pid != 0 && health.pid != earlier;
    });
  }

  /// Most calls wait for etcd's flush, which on a shared disk can outlast their usual timeouts.
  Client patient_client(MemberIndex member) {
    return {config_, member, member, {}, [] { return 60s; }};
  }

  /// etcd ends the calls that meet a change of its leader, which a member causes when it shrinks its
  /// database. Only those are made again.
  protocol::StoreReply answer_to(MemberIndex member, const protocol::StoreRequest& request) {
    Client client(config_, member, member);
    protocol::StoreReply reply;
    EXPECT_TRUE(eventually([&] {
      if (!client.has_quorum()) return false;
      try {
        reply = patient_client(member).transact(request);
        return true;
      } catch (const std::runtime_error& error) {
        if (std::string_view(error.what()).find("leader") == std::string_view::npos) throw;
        return false;
      }
    }));
    return reply;
  }

  /// Sets the head, whatever it was.
  void put(MemberIndex member, const std::string& value) {
    Client client(config_, member, member);
    const auto frame = std::make_shared<const std::string>(value);
    EXPECT_TRUE(eventually([&] {
      try {
        return client.transact({.if_head = get(member), .puts = {{protocol::kHeadKey, frame}}}).head == value;
      } catch (const Unavailable&) {
        return false;
      }
    }));
  }

  std::string get(MemberIndex member) { return answer_to(member, {}).head; }

  /// One member starts alone several times. The others go on without its disk, which then comes back.
  void write_past_a_dead_end() {
    nobody_joins_ = true;
    for (MemberIndex member = 0; member < 3; ++member) start(member);
    MemberIndex alone = 0;
    for (int life = 0; life < 4; ++life) {
      if (life > 0) start(alone);
      ASSERT_TRUE(eventually([&] { return supervisors_[alone = (alone + 1) % 3]->state().quorum; }));
      stop(alone);
    }
    const auto dead_end = folder_.path() / "dead-end";
    fs::rename(config_.directory_of(alone), dead_end);
    nobody_joins_ = false;
    start(alone);
    for (MemberIndex member = 0; member < 3; ++member) ASSERT_TRUE(comes_to_serve(member));
    put(0, "new");
    stop_all();
    fs::remove_all(config_.directory_of(alone));
    fs::rename(dead_end, config_.directory_of(alone));
    start_all();
  }

  /// Each that runs asks the others twice more, which also gives a voter its tokens.
  void await_rounds() {
    for (int step = 0; step < 3; ++step) {
      const std::array<int, 3> before{rounds_[0], rounds_[1], rounds_[2]};
      for (MemberIndex member = 0; member < 3; ++member)
        ASSERT_TRUE(eventually([&] { return !supervisors_[member] || rounds_[member] > before[member]; }));
    }
  }

  OwnStatus status(MemberIndex member) { return patient_client(member).status(); }
  MemberId identity(MemberIndex member) { return status(member).id; }

  bool comes_to_say(MemberIndex member, const std::string& text) {
    return eventually([&] { return supervisors_[member]->health().detail.find(text) != std::string::npos; });
  }

  fs::path disk(MemberIndex member) { return config_.directory_of(member) / "etcd"; }

  ScratchFolder folder_;
  Config config_ = Config::loopback(1, folder_.path());
  std::shared_ptr<spdlog::sinks::sink> sink_ = std::make_shared<spdlog::sinks::stderr_sink_mt>();
  std::array<spdlog::logger, 3> logs_{spdlog::logger("0", sink_), spdlog::logger("1", sink_),
                                      spdlog::logger("2", sink_)};
  std::mutex mutex_;
  std::atomic<bool> is_quiet_ = false;
  Time asked_at_ = std::chrono::steady_clock::now();  // Of the first member, as is the count.
  std::atomic<int> long_rests_ = 0;
  std::array<std::atomic<int>, 3> rounds_{};  // A supervisor asks for the voters as each one begins.
  std::atomic<bool> nobody_joins_ = false;
  std::atomic<MemberIndex> hears_a_joiner_ =
      3;  // This member takes a stopped supervisor for one that is joining.
  std::array<std::unique_ptr<Supervisor>, 3> supervisors_;
};

}  // namespace gracetree::cluster::etcd
