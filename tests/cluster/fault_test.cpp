// Members that stop, lose their memory or their disk, or are cut off, while a writer keeps writing.
#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>

#include <random>

#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

using testing::Each;
using testing::ElementsAre;

/// Checks that a record submitted now is accepted, but does not come into force while `host` is silent.
Position expect_held_by(Rig& rig, Client& client, const std::string& host) {
  const auto receipt = client.submit({});
  EXPECT_TRUE(receipt);
  EXPECT_TRUE(eventually([&] { return !rig.named("silent-host").empty(); }));
  EXPECT_THAT(rig.named("silent-host"), Each(host));
  EXPECT_FALSE(client.wait_in_force(receipt.position, 1s));
  return receipt.position;
}

TEST(ClusterFaults, EachRootInTurnLosesItsDisk) {
  Rig rig(3);
  rig.start_all();
  Load load(rig.config, rig.host(1));
  for (int round = 0; round < 3; ++round) {
    const auto root = rig.root();
    rig.lose_disk(root);
    ASSERT_TRUE(load.advances(2000));
    rig.start(root);
    ASSERT_TRUE(rig.joins(root));
  }
  expect_agreement(rig, load);
}

TEST(ClusterFaults, AWritersAgentRestartsAndNothingIsAcceptedTwice) {
  Rig rig(3);
  rig.start_all();
  Load load(rig.config, rig.host(0));
  const auto incarnation = rig[rig.host(0)].agent->status().incarnation;
  for (int round = 0; round < 5; ++round) {
    ASSERT_TRUE(load.advances());
    rig.stop(rig.host(0));
    rig.start(rig.host(0));
  }
  expect_agreement(rig, load);
  EXPECT_EQ(rig[rig.host(0)].agent->status().incarnation, incarnation);
}

TEST(ClusterFaults, AnAgentThatDiesInsideABatchResumesAtTheSameRecord) {
  Rig rig(1, 1);
  rig.start_all();
  auto& node = rig[rig.host(0)];
  node.replica->poisoned = true;
  Client client(rig.config, rig.host(0));
  for (const auto* update : {"before", "poison", "after"}) client.submit({.update = update}, [](Receipt) {});
  ASSERT_TRUE(eventually([&] { return node.agent->status().detail.find("poisoned") != std::string::npos; }));
  rig.stop(rig.host(0));
  node.replica->poisoned = false;
  rig.start(rig.host(0));
  ASSERT_TRUE(client.synchronize());
  EXPECT_THAT(node.replica->updates(), ElementsAre("before", "poison", "after"));
  EXPECT_EQ(node.replica->interrupted, 1);
}

TEST(ClusterFaults, AHostThatIsCutOffIsNamedAloneAndHoldsFreesUntilTheHeal) {
  Rig rig(7);
  rig.start_all();
  Load load(rig.config, rig.host(6));
  Client client(rig.config, rig.host(5));
  rig[rig.host(0)].cut_off = true;
  const auto held = expect_held_by(rig, client, "host0");
  Client cut_off(rig.config, rig.host(0), {.timeout = 100ms});
  EXPECT_TRUE(eventually([&] { return cut_off.submit({}).outcome == Outcome::kNoQuorum; }));
  for (std::size_t i = 0; i < 7; ++i) EXPECT_LT(rig[rig.host(i)].replica->released, held);
  rig[rig.host(0)].cut_off = false;
  expect_agreement(rig, load);
}

TEST(ClusterFaults, ARemovedDomainProvesNothingWhileAReaderStillMapsIt) {
  Rig rig(2);
  rig.start_all();
  Client client(rig.config, rig.host(0));
  std::optional<StalledReader> survivor(std::in_place, *rig[rig.host(1)].domain, "survivor");
  rig.lose_memory(rig.host(1));
  rig.start(rig.host(1));
  ASSERT_TRUE(rig.joins(rig.host(1)));
  const auto held = expect_held_by(rig, client, "host1");
  survivor.reset();
  EXPECT_TRUE(client.wait_in_force(held, 60s));
}

TEST(ClusterFaults, AnEmptyDiskProvesNothingUntilTheOldIncarnationIsFenced) {
  Rig rig(2);
  rig.config.fence_program = {"true"};
  rig.config.fence_after = 3s;
  rig.start_all();
  Client client(rig.config, rig.host(0));
  const auto old = rig[rig.host(1)].agent->status().incarnation;
  rig.lose_disk(rig.host(1));
  rig.start(rig.host(1));
  ASSERT_TRUE(rig.joins(rig.host(1)));
  const auto held = expect_held_by(rig, client, "host1");
  EXPECT_THAT(error_of([&] { client.fence("host0"); }), HasSubstr("host0 is answering"));
  EXPECT_FALSE(client.wait_in_force(held, 0s));
  EXPECT_EQ(client.fence("host1"), old);
  EXPECT_TRUE(client.wait_in_force(held, 60s));
}

TEST(ClusterFaults, TheFencingProgramMustConfirmAndAFencedHostThatReturnsStops) {
  Rig rig(2);
  const auto power_off = rig.folder.path() / "off";
  rig.config.fence_program = {"sh", "-c", R"(echo "$1" >> "$0.asked"; test -e "$0")", power_off};
  rig.config.fence_after = 1s;
  rig.start_all();
  Client client(rig.config, rig.host(0));
  rig[rig.host(1)].cut_off = true;
  ASSERT_TRUE(eventually([&] { return fs::exists(power_off.string() + ".asked"); }));
  const auto held = expect_held_by(rig, client, "host1");
  EXPECT_THAT(read_file(power_off.string() + ".asked"), testing::StartsWith("host1\n"));
  replace_file(power_off, "");
  EXPECT_TRUE(client.wait_in_force(held, 60s));

  rig[rig.host(1)].cut_off = false;
  ASSERT_TRUE(eventually([&] { return rig[rig.host(1)].failed.load(); }));
  EXPECT_TRUE(eventually([&] { return rig.named("breach").size() == 2; }));  // At the root and on the host.
  rig.stop(rig.host(1));
  rig.start(rig.host(1));
  EXPECT_TRUE(rig.joins(rig.host(1)));
}

TEST(ClusterFaults, WithNoQuorumWritersAreRefusedAndThenNothingIsLost) {
  Rig rig(2);
  rig.start_all();
  Load load(rig.config, rig.host(0));
  ASSERT_TRUE(load.advances());
  rig.lose_memory(0);
  rig.lose_memory(1);
  Client client(rig.config, rig.host(1), {.timeout = 100ms});
  EXPECT_TRUE(eventually([&] { return client.submit({}).outcome == Outcome::kNoQuorum; }));
  rig.start(0);
  rig.start(1);
  expect_agreement(rig, load);
}

TEST(ClusterFaults, TheLogStaysBoundedThroughASilentHostAndIsTrimmedAndCompactedAfterIt) {
  Rig rig(2);
  rig.config.log_limit_bytes = 4 << 20;
  rig.config.checkpoint_bytes = 2 << 20;
  rig.start_all();
  rig.stop(rig.host(1));
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const std::string filler(64 << 10, '#');
  const auto write = [&] { return client.submit({.update = filler}).outcome; };
  std::size_t written = 0;
  while (written < (8 << 20) && write() == Outcome::kOk) written += filler.size();
  EXPECT_EQ(write(), Outcome::kStoreFull);

  rig.start(rig.host(1));
  constexpr std::size_t kTotal = 64 << 20;
  for (; written < kTotal; written += filler.size()) {
    ASSERT_TRUE(eventually([&] { return write() == Outcome::kOk; }));
    std::this_thread::sleep_for(10ms);
  }
  for (MemberIndex member = 0; member < 3; ++member)
    EXPECT_LT(rig[member].agent->status().store_bytes, kTotal * 3 / 4);
}

TEST(ClusterFaults, OnAFullDiskWritersAreRefusedAndThenNothingIsLost) {
  Rig rig(2);
  const auto disk = rig.config.state_directory;
  make_directory(disk);
  if (::unshare(CLONE_NEWNS) != 0 || ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
      ::mount("tmpfs", disk.c_str(), "tmpfs", 0, "size=1g") != 0) {
    GTEST_SKIP() << "a small disk of its own needs the right to mount";
  }
  rig.start_all();
  Load load(rig.config, rig.host(0), 1000);
  ASSERT_TRUE(load.advances());
  const auto ballast = disk / "ballast";
  {
    const File file(ballast, O_WRONLY | O_CREAT);
    const std::string block(1 << 20, 'x');
    EXPECT_THAT(error_of([&] {
                  for (;;) file.write_at(file.size(), block);
                }),
                HasSubstr("No space"));
  }
  Client client(rig.config, rig.host(1), {.timeout = 100ms});
  EXPECT_TRUE(eventually([&] { return client.submit({}).outcome == Outcome::kNoQuorum; }));
  fs::remove(ballast);
  expect_agreement(rig, load);
  for (MemberIndex member = 0; member < 5; ++member) rig.stop(member);
  ::umount2(disk.c_str(), MNT_DETACH);
}

TEST(ClusterFaults, EveryMachineRestartsBehindATrimmedLogWithOneDamagedDisk) {
  Rig rig(3);
  rig.config.checkpoint_bytes = 1 << 20;
  rig.start_all();
  Load load(rig.config, rig.host(0), 1000);
  ASSERT_TRUE(load.advances(10'000));
  for (MemberIndex member = 0; member < 6; ++member) rig[member].agent->stop();
  for (MemberIndex member = 0; member < 6; ++member) rig.lose_memory(member);
  fs::remove_all(rig.config.directory_of(1) / "etcd");
  int damaged = 0;
  for (const auto& entry : fs::directory_iterator(rig.config.directory_of(1))) {
    if (entry.path().extension() != ".checkpoint") continue;
    File(entry.path(), O_WRONLY).write_at(entry.file_size() / 2, "damage");
    ++damaged;
  }
  EXPECT_EQ(damaged, 2);
  rig.start_all();
  expect_agreement(rig, load);
  EXPECT_GE(rig[rig.host(2)].replica->restores, 1);
  for (MemberIndex member = 0; member < 3; ++member) {
    EXPECT_TRUE(
        eventually([&] { return rig[member].replica->updates() == rig[rig.host(0)].replica->updates(); }));
  }
}

TEST(ClusterFaults, ASmallReplicaIsCheckpointedLongBeforeCheckpointBytes) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  ASSERT_TRUE(client.submit({.update = "kept"}));
  const std::string filler(250'000, '#');
  for (int i = 0; i < 40; ++i) ASSERT_TRUE(client.submit({.update = filler}));
  ASSERT_TRUE(eventually([&] {
    const fs::directory_iterator files(rig.config.directory_of(0));
    return std::any_of(begin(files), end(files),
                       [](const auto& file) { return file.path().extension() == ".checkpoint"; });
  }));
  rig.lose_memory(0);
  rig.start(0);
  ASSERT_TRUE(eventually([&] { return rig[0].replica->restores == 1; }));
  EXPECT_TRUE(eventually([&] { return rig[0].replica->updates() == std::vector<std::string>{"kept"}; }));
}

// There are more of them than the two standbys serve at once, and each needs many blocks.
TEST(ClusterFaults, ACrowdOfEmptyHostsFetchesCheckpointsWhileASourceDies) {
  Rig rig(20);
  rig.config.checkpoint_bytes = 6 << 20;
  rig.config.log_limit_bytes = 12 << 20;
  for (MemberIndex member = 0; member <= rig.host(0); ++member) rig.start(member);
  for (MemberIndex member = 0; member <= rig.host(0); ++member) ASSERT_TRUE(rig.joins(member));
  Load load(rig.config, rig.host(0), 2000);
  ASSERT_TRUE(load.advances(5000));
  const auto accepted = load.finish();
  // Filler is not kept in the replicas. This much of it is more than the log or the root's memory holds.
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const std::string filler(250'000, '#');
  for (int i = 0; i < 220; ++i)
    ASSERT_TRUE(eventually([&] { return bool(client.submit({.update = filler})); }));

  const MemberIndex standby = (rig.root() + 1) % 3;
  for (std::size_t i = 1; i < 20; ++i) rig.start(rig.host(i));
  ASSERT_TRUE(eventually([&] { return rig[rig.host(1)].replica->restores > 0; }));
  rig.stop(standby);
  for (std::size_t i = 1; i < 20; ++i) {
    ASSERT_TRUE(rig.joins(rig.host(i)));
    EXPECT_GE(rig[rig.host(i)].replica->restores, 1);
    EXPECT_TRUE(rig[rig.host(i)].replica->updates() == accepted);
  }
}

// Faults overlap, and land while coordinators are still rejoining. Only a disk waits for its predecessor's
// recovery. For more seeds: --gtest_shuffle --gtest_repeat=N.
TEST(ClusterFaults, RandomFaultsLoseAndRepeatNothing) {
  std::mt19937 random(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1);
  Rig rig(4);
  rig.config.checkpoint_bytes = 256 << 10;
  rig.start_all();
  const auto members = static_cast<MemberIndex>(rig.config.members.size());
  const auto old_disk = [&](MemberIndex member) { return rig.folder.path() / std::to_string(member); };
  Load load(rig.config, rig.host(3), 100);
  for (int round = 0; round < 3; ++round) {
    const MemberIndex victim = random() % 3;
    rig.lose_disk(victim);
    if (fs::exists(old_disk(victim))) fs::rename(old_disk(victim), rig.config.directory_of(victim));
    for (int step = 0; step < 12; ++step) {
      const MemberIndex member = random() % 2 == 0 ? random() % 3 : random() % members;
      if (!rig[member].agent) {
        rig.start(member);
      } else if (member < 3) {
        rig.lose_memory(member);
        fs::remove_all(old_disk(member));
        for (const char* socket : {"agent.sock", "loader.sock"})
          fs::remove(rig.config.directory_of(member) / socket);
        fs::copy(rig.config.directory_of(member), old_disk(member), fs::copy_options::recursive);
        if (random() % 2 == 0) rig.start(member);
      } else if (const auto fault = random() % 3; fault == 0) {
        rig[member].cut_off = !rig[member].cut_off;
      } else if (fault == 1) {
        rig.stop(member);
      } else {
        rig.lose_memory(member);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(random() % 400));
    }
    for (MemberIndex member = 0; member < members; ++member) {
      rig[member].cut_off = false;
      if (!rig[member].agent) rig.start(member);
    }
    for (MemberIndex member = 0; member < members; ++member) ASSERT_TRUE(rig.joins(member)) << member;
    ASSERT_TRUE(load.advances(3000));
  }
  expect_agreement(rig, load);
}

}  // namespace
}  // namespace gracetree::cluster
