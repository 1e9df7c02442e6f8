// A host's cache saves time, and never changes an answer.
#include <fmt/format.h>

#include "cluster/agent/checkpoints/given_up_changes.hpp"
#include "cluster/files/cached_log.hpp"
#include "cluster/files/checkpoint_shelf.hpp"
#include "cluster/files/loading_rig.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::cluster {
namespace {

TEST(CachedLogs, GiveOutNoBatchUnlessEveryFileFollowsTheOneBefore) {
  const auto history = [](std::uint64_t epoch) {
    std::vector<protocol::Delivery> batches;
    for (protocol::LogPoint point; batches.size() < 3; point = batches.back().point())
      batches.emplace_back(protocol::encode_batch({.previous = point, .epoch = {epoch}}));
    return batches;
  };
  const auto lost = history(1);
  const auto kept = history(2);
  const ScratchFolder folder;
  CachedLog log(folder.path());
  log.add({0, {lost[0]}});
  log.add({1, {lost[1]}});
  log.add({1, {kept[1], kept[2]}});
  ASSERT_EQ(log.reach({}), kept[2].point());
  int given = 0;
  EXPECT_ANY_THROW(log.read({}, kept[2].point(), [&](const protocol::Delivery&) { ++given; }));
  EXPECT_EQ(given, 0);
}

TEST(OldCaches, AreNoFailureOfTheReplica) {
  struct Pausing : LoadingReplica {
    void restore(std::istream& in) override {
      LoadingReplica::restore(in);
      in_later_checkpoint = text().ends_with("later\n");
      while (in_later_checkpoint && pauses) std::this_thread::sleep_for(1ms);
    }
    std::atomic<bool> in_later_checkpoint{false};
    std::atomic<bool> pauses{true};
  };
  LoadingRig rig(2);
  rig.make_the_log_small();
  rig.start_all();
  const MemberIndex host = rig.host(1);
  const std::string loaded = random_lines(3 << 19, 1);
  ASSERT_TRUE(rig.load(loaded));
  ASSERT_TRUE(eventually([&] { return !checkpoints_in(rig.config.directory_of(host)).empty(); }));
  const Incarnation lost = rig[host].agent->status().incarnation;
  rig.lose_memory(host);
  Client(rig.config, rig.host(0), {.timeout = 60s}).fence(rig.config.members[host].name, lost);
  rig.submit("later");
  rig.trim();
  rig.lose_power();  // No member can then serve the trimmed batches from memory.
  for (MemberIndex member = 0; member < host; ++member) rig.start(member);

  rig.make_replica = [] { return std::make_unique<Pausing>(); };
  rig.start(host);
  auto& replica = static_cast<Pausing&>(rig.replica(host));
  EXPECT_TRUE(eventually([&] { return replica.in_later_checkpoint.load(); }));
  EXPECT_THAT(rig[host].agent->status().detail, testing::Not(testing::HasSubstr("cache")));
  replica.pauses = false;
  EXPECT_TRUE(rig.all_hold(loaded + "later\n"));
}

class HostCaches : public testing::Test {
 protected:
  /// Leaves host 1 with a cached checkpoint and two stretches of the log after it, and stops everything. The
  /// log is trimmed past the load, so an empty host has to restore a checkpoint.
  void SetUp() override {
    rig_.start_all();
    expected_ = random_lines(8 << 20, 1);
    ASSERT_TRUE(rig_.load(expected_));
    ASSERT_TRUE(eventually([&] { return !checkpoints_in(folder()).empty(); }));
    ASSERT_TRUE(log_is_trimmed_past_the_load());
    write("first", 24);
    ASSERT_TRUE(caches("first 12 "));
    rig_.lose_power();
  }

  void write(std::string_view word, int count) {
    for (int i = 0; i < count; ++i) {
      const std::string update = fmt::format("{} {} {}", word, i, std::string(100'000, '.'));
      rig_.submit(update);
      expected_ += update + '\n';
    }
  }

  /// Two coordinators have flushed a load's file before it is accepted, and keep it until that trim.
  bool log_is_trimmed_past_the_load() {
    const ScratchFolder elsewhere;
    FileStore store(elsewhere.path(), [](const std::string&) {});
    const std::string name = to_hex(store.put(writer_of(expected_))->digest);
    const auto has_file = [&](MemberIndex member) {
      return fs::exists(rig_.config.directory_of(member) / "files" / name);
    };
    return eventually([&] { return !has_file(0) && !has_file(1) && !has_file(2); });
  }

  /// Whether host 1's cached log comes to hold this text.
  bool caches(std::string_view text) {
    const auto holds = [&](const std::string& name) {
      return read_file(folder() / "cached-log" / name).find(text) != std::string::npos;
    };
    return eventually([&] {
      try {
        return std::ranges::any_of(stretches(), holds);
      } catch (const Error&) {
        return false;  // A stretch was dropped meanwhile.
      }
    });
  }

  /// The log holds the settings, so a changed file would not be followed.
  void make_the_log_small_and_trim() {
    rig_.make_the_log_small();
    Client client(rig_.config, rig_.host(0), {.timeout = 60s});
    client.set_setting("checkpoint_bytes", std::to_string(rig_.config.checkpoint_bytes));
    client.set_setting("log_limit_bytes", std::to_string(rig_.config.log_limit_bytes));
    rig_.trim();
  }

  void start_the_others() {
    for (MemberIndex member = 0; member < host_; ++member) rig_.start(member);
  }

  [[nodiscard]] fs::path folder() const { return rig_.config.directory_of(host_); }
  [[nodiscard]] std::vector<std::string> stretches() const {
    auto names = list_directory(folder() / "cached-log");
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".batches"); });
    return names;
  }
  LoadingReplica& replica() { return rig_.replica(host_); }

  LoadingRig rig_{2};
  const MemberIndex host_ = rig_.host(1);
  std::string expected_;
};

TEST_F(HostCaches, AreReplayedBeforeAnyoneAnswersButOpenNoGateUntilTheHistoryIsConfirmed) {
  rig_.start(host_);
  ASSERT_TRUE(eventually([&] { return replica().text().find("first 10 ") != std::string::npos; }));
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(replica().released, Position{});
  EXPECT_EQ(replica().highest_gate, Position{1});
  EXPECT_EQ(rig_[host_].agent->status().progress.applied, Position{});
  start_the_others();
  ASSERT_TRUE(rig_.joins(host_));
  EXPECT_TRUE(rig_.all_hold(expected_));
  EXPECT_EQ(replica().restores, 1);
}

TEST_F(HostCaches, AnAgentThatDiesBeforeTheConfirmationLeavesNoUnconfirmedReplica) {
  rig_.start(host_);
  ASSERT_TRUE(eventually([&] { return replica().text().find("first 10 ") != std::string::npos; }));
  rig_.stop(host_);
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
  EXPECT_EQ(replica().restores, 2);
}

TEST_F(HostCaches, AHostThatLeavesAndJoinsDuringTheReplayLosesNothing) {
  start_the_others();
  rig_.make_replica = [] {
    auto slow = std::make_unique<LoadingReplica>();
    slow->blocks = true;
    return slow;
  };
  rig_.start(host_);
  Client client(rig_.config, host_, {.timeout = 60s});
  client.leave();
  const std::jthread unblock([this] {
    std::this_thread::sleep_for(500ms);
    replica().blocks = false;
  });
  client.join();
  ASSERT_TRUE(rig_.joins(host_));
  EXPECT_TRUE(rig_.all_hold(expected_));
}

TEST_F(HostCaches, WhatAReplayHasFreedIsShownAsInForce) {
  start_the_others();
  rig_.make_replica = [] {
    auto slow = std::make_unique<LoadingReplica>();
    slow->blocks = true;
    return slow;
  };
  rig_.start(host_);
  Client client(rig_.config, host_, {.timeout = 60s});
  client.leave();
  // The cache is confirmed, and no batch will follow it.
  for (MemberIndex member = 0; member < host_; ++member) rig_.stop(member);
  replica().blocks = false;
  Progress progress;
  ASSERT_TRUE(eventually([&] {
    EXPECT_ANY_THROW(Client(rig_.config, host_, {.timeout = 100ms}).join());
    progress = client.node_status().progress;
    return progress.freed != Position{};
  }));
  EXPECT_LE(progress.freed, progress.in_force);
  EXPECT_LE(progress.in_force, progress.accepted);
}

TEST_F(HostCaches, AreNotRenewedWhileTheHostLags) {
  rig_.start_all();
  ASSERT_TRUE(rig_.joins(host_));
  ASSERT_TRUE(rig_.all_hold(expected_));
  replica().blocks = true;
  write("unapplied", 1);
  std::this_thread::sleep_for(2100ms);
  const auto late = Client(rig_.config, rig_.host(0), {.timeout = 60s}).submit({.update = "late"});
  const std::string name = fmt::format("{:020}", static_cast<std::uint64_t>(late.position));
  const auto has_later = [&](const fs::path& in) {
    return std::ranges::any_of(checkpoints_in(in), [&](const fs::path& path) { return path.stem() > name; });
  };
  write("second", 50);
  EXPECT_TRUE(late && eventually([&] { return has_later(rig_.config.directory_of(0)); }));
  EXPECT_FALSE(eventually([&] { return has_later(folder()); }, 2s));
  replica().blocks = false;
  EXPECT_TRUE(eventually([&] { return has_later(folder()); }));
}

TEST_F(HostCaches, KeepTheCheckpointThatALaggingHostRestoredAndDoNotRenewItAtOnce) {
  fs::remove_all(folder());
  start_the_others();
  rig_.make_replica = [] {
    auto slow = std::make_unique<LoadingReplica>();
    slow->blocks = true;
    return slow;
  };
  const auto started_at = std::chrono::steady_clock::now();
  rig_.start(host_);
  EXPECT_TRUE(eventually([&] { return !checkpoints_in(folder()).empty(); }));
  const auto restored = checkpoints_in(folder());
  replica().blocks = false;
  ASSERT_TRUE(rig_.joins(host_));
  write("second", 50);
  const bool renewed = eventually([&] { return checkpoints_in(folder()) != restored; }, 2s);
  EXPECT_FALSE(renewed && std::chrono::steady_clock::now() - started_at < 10s);
}

TEST_F(HostCaches, ADamagedLogCostsOnlyTime) {
  for (const std::string& name : stretches()) {
    const fs::path path = folder() / "cached-log" / name;
    flip_byte(path, fs::file_size(path) - 500);
  }
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
}

TEST_F(HostCaches, ADiscardThatFailsIsTriedAgain) {
  const fs::path log = folder() / "cached-log";
  const fs::path first = log / stretches().front();
  fs::remove(first);
  // The host may cache the same batches again, under the same names.
  const fs::path old = rig_.folder.path();
  const std::vector<std::string> others = stretches();
  for (const std::string& name : others) fs::create_hard_link(log / name, old / name);
  // A folder with something in it can be neither read nor removed as a file.
  fs::create_directories(first / "in the way");
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
  EXPECT_TRUE(eventually([&] { return checkpoints_in(folder()).empty(); }));  // The first try has begun.
  fs::remove_all(first);
  const auto is_left = [&](const std::string& name) {
    std::error_code gone;
    return fs::equivalent(log / name, old / name, gone);
  };
  EXPECT_TRUE(eventually([&] { return std::ranges::none_of(others, is_left); }));
}

TEST_F(HostCaches, ADamagedCheckpointIsMendedFromOthers) {
  flip_byte(checkpoints_in(folder()).back(), 2 << 20);
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
}

TEST_F(HostCaches, AnotherApplicationsCheckpointCostsOnlyTimeAndIsKept) {
  const ScratchFolder elsewhere;
  const auto ignore = [](const std::string&) {};
  FileStore store(elsewhere.path() / "files", ignore);
  const CheckpointHeader header{rig_.config.id, "orders", {9, {1'000'000}, 77, 100}};
  const fs::path foreign = CheckpointShelf(folder(), store, {}, ignore).path_of(header.point.position);
  store.link(*store.put([&](std::ostream& out) { header.write(out); }), foreign);
  rig_.start_all();
  EXPECT_TRUE(rig_.joins(host_));
  EXPECT_TRUE(rig_.all_hold(expected_));
  EXPECT_TRUE(fs::exists(foreign));
}

TEST_F(HostCaches, OneThatEndsBeforeTheLogStartsIsGivenUp) {
  const fs::path old = rig_.folder.path() / "old";
  fs::create_directory(old);
  fs::copy(checkpoints_in(folder()).back(), old);
  rig_.start_all();
  write("second", 3);
  make_the_log_small_and_trim();
  rig_.lose_power();
  for (const fs::path& path : checkpoints_in(folder())) fs::remove(path);
  fs::remove_all(folder() / "cached-log");
  fs::copy(old, folder());
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
}

// The coordinators go back to older disks, and write another history.
class LostHistory : public HostCaches {
 protected:
  void back_up_coordinators() {
    for (MemberIndex member = 0; member < 3; ++member) {
      const fs::path disk = rig_.config.directory_of(member);
      for (const char* socket : {"agent.sock", "loader.sock"}) fs::remove(disk / socket);
      fs::copy(disk, backup(member), fs::copy_options::recursive);
    }
    backed_up_ = expected_;
  }

  void put_coordinators_back() {
    for (const MemberIndex host : {rig_.host(0), host_}) give_up_lost_changes(rig_.config.directory_of(host));
    for (MemberIndex member = 0; member < 3; ++member) {
      rig_.lose_disk(member);
      fs::rename(backup(member), rig_.config.directory_of(member));
    }
    expected_ = backed_up_;
  }

  /// Ends a third stretch. A fourth would call for a new checkpoint, which takes the cached log's place.
  void cache_lost_changes() {
    write("lost", 11);
    ASSERT_TRUE(caches("lost 5 "));
  }

  /// Host 1 replays a cache that ends with these records, and waits at the first for the cluster's verdict.
  void cache_many_positions() {
    ASSERT_TRUE(
        Client(rig_.config, rig_.host(0), {.timeout = 60s})
            .submit({.update = "#",
                     .retired_bytes = static_cast<std::uint32_t>(rig_.config.retired_limit_bytes / 4 * 3)}));
    for (int i = 0; i < 99; ++i) rig_.submit("#");
    const auto last = Client(rig_.config, rig_.host(0), {.timeout = 60s}).submit({.update = "#"});
    ASSERT_TRUE(last);
    // The cache must say that these are freed. A host may join before its last life is proved gone.
    ASSERT_TRUE(eventually([&] { return replica().released.load() >= last.position; }));
    cache_lost_changes();
  }

 private:
  [[nodiscard]] fs::path backup(MemberIndex member) const {
    return rig_.folder.path() / std::to_string(member);
  }

  std::string backed_up_;
};

/// Fails at one record of its cache, and then cannot restore a checkpoint.
class FailsInItsReplay : public LoadingReplica {
 public:
  Verdict decide(const Record& record) override {
    if (record.update.starts_with("lost 5 ")) failed = true;
    if (failed) throw Error("the heap is full");
    return LoadingReplica::decide(record);
  }
  void restore(std::istream& in) override {
    if (failed) throw Error("the heap is full");
    LoadingReplica::restore(in);
  }

  std::atomic<bool> failed{false};
};

TEST_F(LostHistory, AHostAdmitsNoReaderWhileItsGateIsAheadOfTheLog) {
  back_up_coordinators();
  rig_.start_all();
  cache_many_positions();
  rig_.lose_power();
  start_the_others();
  const auto usual = std::exchange(rig_.make_replica, [] { return std::make_unique<FailsInItsReplay>(); });
  rig_.start(host_);
  rig_.make_replica = usual;
  auto& failing = static_cast<FailsInItsReplay&>(replica());
  ASSERT_TRUE(eventually([&] { return failing.failed.load(); }));
  rig_.stop(host_);
  const Position gate = failing.released;
  failing.failed = false;
  for (MemberIndex member = 0; member < host_; ++member) rig_[member].agent->stop();
  for (MemberIndex member = 0; member < host_; ++member) rig_.lose_memory(member);
  put_coordinators_back();

  start_the_others();
  rig_.start(host_);
  const auto status = [&] { return rig_[host_].agent->status(); };
  ASSERT_TRUE(eventually(
      [&] { return status().state == "joined" || status().detail.find("freed") != std::string::npos; }));
  ASSERT_LT(status().progress.applied, gate);
  EXPECT_EQ(status().state, "catching-up");
  for (int i = 0; i < 1000 && status().state != "joined"; ++i) rig_.submit("#");
  ASSERT_TRUE(rig_.joins(host_));
  EXPECT_GE(status().progress.applied, gate);
  EXPECT_EQ(status().detail, "");
  EXPECT_TRUE(rig_.all_hold(expected_));
}

// The other history is shorter, and then longer.
class ForeignHostCaches : public LostHistory, public testing::WithParamInterface<int> {};

TEST_P(ForeignHostCaches, AreSetAsideOnceTheirChangesAreGivenUp) {
  back_up_coordinators();
  rig_.start_all();
  cache_lost_changes();
  rig_.lose_power();
  put_coordinators_back();
  fs::path cached = checkpoints_in(folder()).back();

  rig_.start(host_);
  ASSERT_TRUE(eventually([&] { return replica().text().find("lost 0 ") != std::string::npos; }));
  rig_[host_].cut_off = true;
  start_the_others();
  for (int i = 0; i < GetParam(); ++i) rig_.submit("#");
  write("kept", 1);
  EXPECT_EQ(replica().released, Position{});
  rig_[host_].cut_off = false;
  ASSERT_TRUE(rig_.joins(host_));
  EXPECT_TRUE(rig_.all_hold(expected_));
  EXPECT_TRUE(eventually([&] { return fs::exists(cached.replace_extension("abandoned")); }));
}

INSTANTIATE_TEST_SUITE_P(Lengths, ForeignHostCaches, testing::Values(0, 100));

/// Only host 1's cache has the last changes, and nobody has given them up.
class LastCopies : public LostHistory {
 protected:
  void SetUp() override {
    LostHistory::SetUp();
    back_up_coordinators();
    rig_.start_all();
    cache_lost_changes();
    rig_.lose_power();
    put_coordinators_back();
    keep_later_changes(folder());
  }

  /// Starts the others with a log that has been trimmed past host 1's cache.
  void trim_the_other_history() {
    start_the_others();
    ASSERT_TRUE(rig_.joins(rig_.host(0)));
    Client client(rig_.config, rig_.host(0), {.timeout = 60s});
    std::vector<HostStatus> hosts;
    ASSERT_TRUE(eventually([&] {
      hosts = client.status().hosts;
      return !hosts.empty();
    }));
    for (const HostStatus& host : hosts) {
      if (host.name == rig_.config.members[host_].name) client.fence(host.name, host.incarnation);
    }
    for (int i = 0; i < 100; ++i) rig_.submit("#");
    make_the_log_small_and_trim();
    rig_.lose_power();  // No member can then serve the trimmed batches from memory.
    start_the_others();
  }

  void expect_loss_to_be_reported() {
    const auto cached = std::pair(checkpoints_in(folder()), stretches());
    rig_.start(host_);
    Client client(rig_.config, rig_.host(0), {.timeout = 60s});
    const auto state = [&] { return rig_[host_].agent->status().state; };
    EXPECT_TRUE(eventually([&] { return !client.status().log_lost.empty() || state() == "joined"; }));
    EXPECT_FALSE(eventually([&] { return state() == "joined"; }, 2s));
    EXPECT_EQ(std::pair(checkpoints_in(folder()), stretches()), cached);
  }
};

TEST_F(LastCopies, DoNotGiveWayToALogThatWasTrimmedPastThem) {
  trim_the_other_history();
  expect_loss_to_be_reported();
  EXPECT_TRUE(eventually([&] { return replica().text().find("lost 0 ") != std::string::npos; }));
}

TEST_F(LastCopies, AreSetAsideIfTheirHistoryIsNotKnown) {
  for (const std::string& name : list_directory(folder() / "cached-log")) {
    if (name.ends_with(".history")) fs::remove(folder() / "cached-log" / name);
  }
  fs::path cached = checkpoints_in(folder()).back();
  trim_the_other_history();
  rig_.start(host_);
  ASSERT_TRUE(rig_.joins(host_));
  EXPECT_TRUE(eventually([&] { return fs::exists(cached.replace_extension("abandoned")); }));
}

TEST_F(LastCopies, DoNotGiveWayIfTheirReplayFails) {
  const fs::path last = folder() / "cached-log" / stretches().back();
  flip_byte(last, fs::file_size(last) - 500);
  start_the_others();
  expect_loss_to_be_reported();
}

}  // namespace
}  // namespace gracetree::cluster
