#include <future>
#include <latch>

#include "cluster/files/loading_rig.hpp"

namespace gracetree::cluster {
namespace {

TEST(Loads, EveryReplicaSwitchesAndTheLoaderGetsTheVerdict) {
  LoadingRig rig(5);
  rig.start_all();
  const std::string contents = random_lines(5 << 20, 1);
  const LoadReceipt receipt = rig.load(contents);
  ASSERT_EQ(receipt.outcome, LoadOutcome::kSwitched) << receipt.reason;
  EXPECT_EQ(receipt.verdict.value, contents.size());
  EXPECT_TRUE(Client(rig.config, rig.host(0)).wait_in_force(receipt.position, 60s));
  for (std::size_t host = 0; host < 5; ++host) EXPECT_TRUE(rig.replica(rig.host(host)).text() == contents);

  const LoadReceipt rejected = rig.load("other\n", "reject", 3);
  EXPECT_EQ(rejected.outcome, LoadOutcome::kRejected);
  EXPECT_EQ(rejected.verdict.cause, LoadingReplica::kRejection);
  EXPECT_TRUE(rig.all_hold(contents));
  for (MemberIndex member = 0; member < rig.members(); ++member)
    EXPECT_TRUE(eventually([&] { return !rig.replica(member).holds_a_file(); }));

  EXPECT_TRUE(rig.load(""));
  EXPECT_TRUE(rig.all_hold(""));
}

TEST(Loads, RecordsAndFreesGoOnWhileAHostBuilds) {
  LoadingRig rig(2);
  rig.start_all();
  rig.replica(rig.host(1)).holds_staging = true;
  auto loading = std::async([&] { return rig.load("loaded\n"); });
  ASSERT_TRUE(eventually([&] { return rig.replica(rig.host(1)).stagings > 0; }));
  Client client(rig.config, rig.host(1), {.timeout = 60s});
  const Receipt receipt = client.submit({.update = "meanwhile"});
  EXPECT_TRUE(client.wait_in_force(receipt.position, 60s));
  EXPECT_TRUE(rig.all_hold("meanwhile\n"));
  rig.replica(rig.host(1)).holds_staging = false;
  EXPECT_GT(loading.get().position, receipt.position);
  EXPECT_TRUE(rig.all_hold("loaded\n"));
}

TEST(Loads, RivalsTakeTurnsAndTheLastInTheLogWins) {
  LoadingRig rig(3);
  rig.start_all();
  std::vector<std::future<LoadReceipt>> loads;
  for (unsigned rival = 0; rival < 6; ++rival)
    loads.push_back(
        std::async([&rig, rival] { return rig.load(random_lines(300'000, rival), {}, rival % 3); }));
  std::map<Position, unsigned> order;
  for (unsigned rival = 0; rival < 6; ++rival) {
    const LoadReceipt receipt = loads[rival].get();
    EXPECT_TRUE(receipt) << receipt.reason;
    order[receipt.position] = rival;
  }
  EXPECT_EQ(order.size(), 6);
  EXPECT_TRUE(rig.all_hold(random_lines(300'000, order.rbegin()->second)));
}

TEST(Loads, MoreRivalsThanTheAgentHasThreadsWaitInLine) {
  constexpr int kRivals = 80;
  LoadingRig rig(1, 1);
  rig.start_all();
  // No load can end before all have reached the agent.
  std::latch connected(kRivals);
  const auto write = [&](std::ostream& out) {
    connected.arrive_and_wait();
    out << "rival\n";
  };
  std::vector<std::future<LoadReceipt>> loads(kRivals);
  rig.replica(rig.host(0)).holds_staging = true;
  for (auto& load : loads) {
    load = std::async(std::launch::async,
                      [&] { return Loader(rig.config, rig.host(0)).load(write, {.timeout = 60s}); });
  }
  connected.wait();
  std::this_thread::sleep_for(500ms);
  rig.replica(rig.host(0)).holds_staging = false;
  for (auto& load : loads) {
    const LoadReceipt receipt = load.get();
    EXPECT_TRUE(receipt) << receipt.reason;
  }
}

TEST(Loads, AHostThatIsShortOfRoomAbortsTheLoadByName) {
  LoadingRig rig(2);
  rig.start_all();
  rig.submit("old");
  rig.replica(rig.host(1)).short_of_room = true;
  const LoadReceipt receipt = rig.load("new\n");
  EXPECT_EQ(receipt.outcome, LoadOutcome::kRefused);
  EXPECT_THAT(receipt.reason, testing::AllOf(HasSubstr("host1"), HasSubstr("short of memory")));
  EXPECT_TRUE(rig.all_hold("old\n"));
  rig.replica(rig.host(1)).short_of_room = false;
  EXPECT_TRUE(rig.load("new\n"));
  EXPECT_TRUE(rig.all_hold("new\n"));
}

TEST(Loads, ACoordinatorThatRunsShortAfterTheHostsHaveBuiltAbortsTheLoad) {
  LoadingRig rig(1, 1);
  rig.start_all();
  rig.replica(0).holds_staging = rig.replica(0).short_of_room = true;
  const std::jthread slow([&] {
    EXPECT_TRUE(eventually([&] { return rig.replica(rig.host(0)).stagings != 0; }));
    std::this_thread::sleep_for(500ms);
    rig.replica(0).holds_staging = false;
  });
  const LoadReceipt receipt = rig.load("new\n");
  EXPECT_EQ(receipt.outcome, LoadOutcome::kRefused);
  EXPECT_THAT(receipt.reason, HasSubstr("coordinator0"));
}

TEST(Rollbacks, EndInTimeWhileTheCoordinatorsReplicaFails) {
  LoadingRig rig(1, 1);
  rig.start_all();
  rig.replica(0).throws = true;
  rig.submit("edit");
  ASSERT_TRUE(rig.load("new\n"));
  EXPECT_EQ(Loader(rig.config, rig.host(0)).roll_back({.timeout = 1s}).outcome, LoadOutcome::kRefused);
}

TEST(Loads, ALoaderThatGoesAwayLeavesNothing) {
  LoadingRig rig(2);
  rig.start_all();
  const Loader loader(rig.config, rig.host(0));
  const auto half = [](std::ostream& out) {
    out << random_lines(3 << 20, 1);
    throw Error("killed");
  };
  EXPECT_EQ(error_of([&] { std::ignore = loader.load(half); }), "killed");

  rig.replica(rig.host(1)).holds_staging = true;
  const auto die_while_building = [&](const LoadProgress&) {
    if (rig.replica(rig.host(1)).stagings > 0) throw Error("killed");
  };
  EXPECT_EQ(error_of([&] {
              std::ignore = loader.load(writer_of("new\n"), {{}, 60s, die_while_building});
            }),
            "killed");
  for (MemberIndex member = 0; member < rig.members(); ++member) {
    EXPECT_TRUE(eventually([&] {
      return !rig.replica(member).holds_a_file() && rig.files_of(member).empty();
    })) << member;
  }
  EXPECT_TRUE(rig.all_hold(""));
  rig.replica(rig.host(1)).holds_staging = false;
  EXPECT_TRUE(rig.load("next\n"));
}

TEST(Loads, NoRecordIsSupersededThatTheLoaderHasNotOutlived) {
  LoadingRig rig(2);
  rig.start_all();
  LoadingReplica& slow = rig.replica(rig.host(1));
  slow.holds_staging = true;
  const auto die_slowly = [&](const LoadProgress&) {
    if (slow.stagings == 0) return;
    rig.submit("later");
    slow.holds_staging = false;
    std::this_thread::sleep_for(1s);
    throw Error("killed");
  };
  EXPECT_EQ(error_of([&] {
              std::ignore = Loader(rig.config, rig.host(0)).load(writer_of("new\n"), {{}, 60s, die_slowly});
            }),
            "killed");
  EXPECT_TRUE(eventually([&] { return !slow.holds_a_file(); }));
  EXPECT_EQ(slow.text(), "later\n");
}

TEST(Loads, ALoaderWithASlowProgressFunctionGetsThroughAStreamOfRecords) {
  LoadingRig rig(2);
  rig.start_all();
  const std::jthread writer([&](const std::stop_token& stop) {
    Client client(rig.config, rig.host(1), {.timeout = 60s});
    while (!stop.stop_requested()) std::ignore = client.submit({.update = "#"});
  });
  LoadingReplica& slow = rig.replica(rig.host(1));
  slow.holds_staging = true;
  const auto dawdle = [&](const LoadProgress&) {
    if (slow.stagings > 0) slow.holds_staging = false;
    std::this_thread::sleep_for(300ms);
  };
  EXPECT_TRUE(Loader(rig.config, rig.host(0)).load(writer_of("new\n"), {{}, 60s, dawdle}));
}

TEST(Loads, ALoaderLearnsTheEndOfItsLoadFromARestartedAgent) {
  LoadingRig rig(2);
  rig.start_all();
  rig.replica(rig.host(1)).holds_staging = true;
  auto loading = std::async([&] { return rig.load("new\n"); });
  ASSERT_TRUE(eventually([&] { return rig.replica(rig.host(0)).stagings > 0; }));
  rig.stop(rig.host(0));
  rig.start(rig.host(0));
  EXPECT_EQ(loading.get().outcome, LoadOutcome::kRefused);
  EXPECT_TRUE(eventually([&] { return !rig.replica(rig.host(0)).holds_a_file(); }));
  EXPECT_TRUE(rig.all_hold(""));
}

TEST(Loads, ASilentHostIsSwitchedWithoutAndBuildsWhenItReturns) {
  LoadingRig rig(3);
  rig.start_all();
  rig.stop(rig.host(2));
  const std::string contents = random_lines(1 << 20, 1);
  ASSERT_TRUE(rig.load("first\n"));
  const LoadReceipt receipt = rig.load(contents);
  ASSERT_TRUE(receipt) << receipt.reason;
  Client client(rig.config, rig.host(0));
  EXPECT_FALSE(client.wait_in_force(receipt.position, 200ms));
  rig.stop(rig.host(0));  // Only the coordinators still have the files.
  rig.stop(rig.host(1));
  rig.start(rig.host(2));
  EXPECT_TRUE(rig.all_hold(contents));
}

TEST(Loads, ALoadOutlastsItsRoot) {
  LoadingRig rig(2);
  rig.start_all();
  rig.replica(rig.host(1)).holds_staging = true;
  const std::string contents = random_lines(2 << 20, 1);
  auto loading = std::async([&] { return rig.load(contents); });
  ASSERT_TRUE(eventually([&] { return rig.replica(rig.host(1)).stagings > 0; }));
  rig.lose_memory(rig.root());
  rig.replica(rig.host(1)).holds_staging = false;
  const LoadReceipt receipt = loading.get();
  EXPECT_TRUE(receipt) << receipt.reason;
  EXPECT_TRUE(rig.all_hold(contents));
}

TEST(Loads, WithoutAnAgentOrAHostALoadIsRefused) {
  LoadingRig rig(1, 1);
  const auto without_agent = Loader(rig.config, rig.host(0)).load(writer_of("x\n"), {.timeout = 50ms});
  EXPECT_EQ(without_agent.outcome, LoadOutcome::kRefused);
  EXPECT_THAT(without_agent.reason, HasSubstr("cannot"));
  rig.start(rig.host(0));
  const auto without_root = Loader(rig.config, rig.host(0)).load(writer_of("x\n"), {.timeout = 50ms});
  EXPECT_EQ(without_root.outcome, LoadOutcome::kRefused);
  EXPECT_THAT(without_root.reason, HasSubstr("not joined"));
  rig.start(0);
  const auto on_coordinator = Loader(rig.config, 0).load(writer_of(random_lines(4 << 20, 1)));
  EXPECT_EQ(on_coordinator.outcome, LoadOutcome::kRefused);
  EXPECT_THAT(on_coordinator.reason, HasSubstr("name a host"));
  EXPECT_THAT(rig.load("x\n", std::string(kMaxLoadHeaderBytes + 1, 'h')).reason, HasSubstr("header"));
  Config other = rig.config;
  ++other.id;
  EXPECT_THAT(Loader(other, rig.host(0)).load(writer_of("x\n")).reason, HasSubstr("another cluster"));
  EXPECT_TRUE(rig.load("x\n"));
}

TEST(Rollbacks, ReturnToTheStateBeforeTheLastLoadThatTookEffect) {
  LoadingRig rig(2, 3);
  rig.start_all();
  EXPECT_THAT(rig.roll_back().reason, HasSubstr("no load"));
  ASSERT_TRUE(rig.load("first\n"));
  rig.submit("edit");
  ASSERT_TRUE(rig.load("second\n"));
  ASSERT_EQ(rig.load("third\n", "reject").outcome, LoadOutcome::kRejected);
  for (int twice = 0; twice < 2; ++twice) {
    rig.submit("later");
    const LoadReceipt receipt = rig.roll_back();
    EXPECT_TRUE(receipt) << receipt.reason;
    EXPECT_TRUE(rig.all_hold("first\nedit\n"));
  }
}

TEST(Rollbacks, OneThatALoadOvertakesIsRefused) {
  LoadingRig rig(2);
  rig.start_all();
  ASSERT_TRUE(rig.load("first\n"));
  ASSERT_TRUE(rig.all_hold("first\n"));
  rig.replica(rig.host(1)).holds_staging = true;
  auto second = std::async([&] { return rig.load("second\n", {}, 1); });
  ASSERT_TRUE(eventually([&] { return rig.replica(rig.host(0)).stagings == 2; }));
  int heartbeats = 0;
  const auto let_it_pass = [&](const LoadProgress&) {
    rig.replica(rig.host(1)).holds_staging = ++heartbeats < 20;
  };
  const LoadReceipt receipt = Loader(rig.config, rig.host(0)).roll_back({{}, 60s, let_it_pass});
  EXPECT_TRUE(second.get());
  EXPECT_EQ(receipt.outcome, LoadOutcome::kRefused);
  EXPECT_EQ(receipt.verdict.cause, Verdict::kOvertaken);
  EXPECT_TRUE(rig.all_hold("second\n"));
}

// Each coordinator in turn starts from nothing, so none has applied the switch by the end.
TEST(Rollbacks, TheImageOutlastsTrimmingAPowerLossAndEveryCoordinatorsDisk) {
  LoadingRig rig(1);
  rig.make_the_log_small();
  rig.start_all();
  const std::string before = random_lines(1 << 20, 1);
  const std::string after = random_lines(1 << 20, 2);
  ASSERT_TRUE(rig.load(before));
  ASSERT_TRUE(rig.load(after));
  rig.trim();
  for (MemberIndex coordinator = 0; coordinator < 3; ++coordinator) {
    rig.lose_disk(coordinator);
    rig.start(coordinator);
    ASSERT_TRUE(rig.joins(coordinator));
  }
  rig.lose_power();
  fs::remove_all(rig.config.directory_of(rig.host(0)) / "files");
  rig.start_all();
  ASSERT_TRUE(rig.all_hold(after));
  const LoadReceipt receipt = rig.roll_back();
  EXPECT_TRUE(receipt) << receipt.reason;
  EXPECT_TRUE(rig.all_hold(before));
}

TEST(Rollbacks, EachPartHasItsOwnAlsoAfterTrimmingAndAPowerLoss) {
  LoadingRig rig(1, 1);
  rig.make_the_log_small();
  rig.start_all();
  const Loader loader(rig.config, rig.host(0));
  const auto of = [](Part part) { return LoadOptions{.timeout = 60s, .part = part}; };
  for (const char* lines : {"1 old\n", "2 old\n", "1 new\n", "2 new\n"})
    ASSERT_TRUE(loader.load(writer_of(lines), of(lines[0] - '0')));
  EXPECT_THAT(loader.roll_back(of(3)).reason, HasSubstr("no load"));
  EXPECT_THAT(rig.roll_back().reason, HasSubstr("no load"));
  rig.trim();
  rig.lose_power();
  rig.start_all();
  ASSERT_TRUE(loader.roll_back(of(1)));
  EXPECT_TRUE(rig.all_hold("2 new\n1 old\n"));
  ASSERT_TRUE(loader.roll_back(of(2)));
  EXPECT_TRUE(rig.all_hold("1 old\n2 old\n"));
}

// A silent host keeps the switch in the log, which the coordinators must be able to replay.
TEST(Loads, ACoordinatorThatReturnsFetchesThePinnedFilesThatItLacks) {
  LoadingRig rig(2);
  rig.start_all();
  rig.stop(rig.host(1));
  const std::string contents = random_lines(3 << 20, 1);
  ASSERT_TRUE(rig.load(contents));
  rig.stop(rig.host(0));
  for (MemberIndex coordinator = 0; coordinator < 3; ++coordinator) {
    rig.lose_disk(coordinator);
    rig.start(coordinator);
    ASSERT_TRUE(rig.joins(coordinator));
  }
  rig.start(rig.host(1));
  EXPECT_TRUE(rig.all_hold(contents));
  EXPECT_EQ(rig.replica(rig.host(1)).restores, 0);
}

TEST(Loads, AHostWhoseDiskTakesNoFilesStagesAndRestoresFromMemory) {
  LoadingRig rig(2);
  rig.make_the_log_small();
  rig.start_all();
  const fs::path files = rig.config.directory_of(rig.host(1)) / "files";
  const auto block_the_folder = [&] {
    fs::remove_all(files);
    fs::create_symlink("nowhere", files);
  };
  block_the_folder();
  const std::string contents = random_lines(2 << 20, 1);
  ASSERT_TRUE(rig.load(contents));
  EXPECT_TRUE(rig.all_hold(contents));
  EXPECT_EQ(rig.load("other\n", {}, 1).outcome, LoadOutcome::kRefused);
  rig.trim();
  rig.lose_memory(rig.host(1));
  rig.start(rig.host(1));
  EXPECT_TRUE(rig.all_hold(contents));
}

TEST(Loads, AHostThatMeetsASwitchWhoseFileIsGoneRestoresACheckpoint) {
  LoadingRig rig(2);
  rig.make_the_log_small();
  for (MemberIndex member = 0; member <= rig.host(0); ++member) rig.start(member);
  rig.submit("first");
  rig.make_replica = [] {
    auto slow = std::make_unique<LoadingReplica>();
    slow->blocks = true;
    return slow;
  };
  rig.start(rig.host(1));
  ASSERT_TRUE(eventually([&] { return rig[rig.host(1)].agent->status().progress.accepted != Position{}; }));
  ASSERT_TRUE(rig.load("loaded\n"));
  rig.trim();
  rig.submit("last");
  rig.replica(rig.host(1)).blocks = false;
  ASSERT_TRUE(rig.joins(rig.host(1)));
  EXPECT_TRUE(rig.all_hold("loaded\nlast\n"));
  EXPECT_GE(rig.replica(rig.host(1)).restores, 1);
}

}  // namespace
}  // namespace gracetree::cluster
