// A host's cache saves time, and never changes an answer.
#include <fmt/format.h>

#include "cluster/files/loading_rig.hpp"

namespace gracetree::cluster {
namespace {

class HostCaches : public testing::Test {
 protected:
  /// Leaves host 1 with a cached checkpoint and some of the log after it, and stops everything.
  void SetUp() override {
    rig_.start_all();
    expected_ = random_lines(8 << 20, 1);
    ASSERT_TRUE(rig_.load(expected_));
    ASSERT_TRUE(eventually([&] { return !checkpoints_in(folder()).empty(); }));
    write_until_cached("first");
    rig_.lose_power();
  }

  void write(std::string_view word, int count) {
    for (int i = 0; i < count; ++i) {
      const std::string update = fmt::format("{} {} {}", word, i, std::string(100'000, '.'));
      rig_.submit(update);
      expected_ += update + '\n';
    }
  }

  /// Less log than a new checkpoint needs, and more than two stretches.
  void write_until_cached(std::string_view word) {
    const std::size_t before = stretches().size();
    write(word, 24);
    ASSERT_TRUE(eventually([&] { return stretches().size() >= before + 2; }));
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
  Client client(rig_.config, host_);
  client.leave();
  const std::jthread unblock([this] {
    std::this_thread::sleep_for(500ms);
    replica().blocks = false;
  });
  client.join();
  ASSERT_TRUE(rig_.joins(host_));
  EXPECT_TRUE(rig_.all_hold(expected_));
}

TEST_F(HostCaches, ADamagedLogCostsOnlyTime) {
  for (const std::string& name : stretches()) {
    const fs::path path = folder() / "cached-log" / name;
    flip_byte(path, fs::file_size(path) - 500);
  }
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
}

TEST_F(HostCaches, ADamagedCheckpointIsMendedFromOthers) {
  flip_byte(checkpoints_in(folder()).back(), 2 << 20);
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
}

TEST_F(HostCaches, OneThatEndsBeforeTheLogStartsIsGivenUp) {
  rig_.make_the_log_small();
  const fs::path old = rig_.folder.path() / "old";
  fs::create_directory(old);
  fs::copy(checkpoints_in(folder()).back(), old);
  rig_.start_all();
  write("second", 3);
  rig_.trim();
  rig_.lose_power();
  for (const fs::path& path : checkpoints_in(folder())) fs::remove(path);
  fs::remove_all(folder() / "cached-log");
  fs::copy(old, folder());
  rig_.start_all();
  EXPECT_TRUE(rig_.all_hold(expected_));
}

// The coordinators go back to older disks, and write another history that is shorter, and then longer.
class ForeignHostCaches : public HostCaches, public testing::WithParamInterface<int> {};

TEST_P(ForeignHostCaches, AreThrownAway) {
  const auto old = [&](MemberIndex member) { return rig_.folder.path() / std::to_string(member); };
  for (MemberIndex member = 0; member < 3; ++member) {
    const fs::path disk = rig_.config.directory_of(member);
    for (const char* socket : {"agent.sock", "loader.sock"}) fs::remove(disk / socket);
    fs::copy(disk, old(member), fs::copy_options::recursive);
  }
  const std::string before = expected_;
  rig_.start_all();
  write("lost", 11);
  ASSERT_TRUE(eventually([&] { return stretches().size() >= 3; }));
  rig_.lose_power();
  for (MemberIndex member = 0; member < 3; ++member) {
    rig_.lose_disk(member);
    fs::rename(old(member), rig_.config.directory_of(member));
  }
  expected_ = before;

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
}

INSTANTIATE_TEST_SUITE_P(Lengths, ForeignHostCaches, testing::Values(0, 100));

}  // namespace
}  // namespace gracetree::cluster
