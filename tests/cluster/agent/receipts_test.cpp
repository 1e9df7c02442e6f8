// What a writer is told about its records, through restarts, floods and a lost log.
#include "cluster/client/session.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

TEST(Receipts, CarryEachRecordsVerdictThroughAgentRestarts) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  std::atomic<int> answered{0};
  std::uint64_t length = 0;
  constexpr int kRecords = 6000;
  for (int i = 0; i < kRecords; ++i) {
    const bool rejected = i % 7 < 2;
    const Verdict expected{rejected ? 7U : 0U, rejected ? length : ++length};
    client.submit({.update = rejected ? "!no" : "yes"}, [&answered, expected, i](Receipt receipt) {
      EXPECT_EQ(receipt.outcome, expected.took_effect() ? Outcome::kOk : Outcome::kRejected) << i;
      EXPECT_EQ(receipt.verdict, expected) << i;
      EXPECT_EQ(answered++, i);
    });
    if (i % 50 == 0) std::this_thread::sleep_for(1ms);
    if (i % 1000 != 999) continue;
    ASSERT_TRUE(eventually([&] { return answered > i - 1000; }));
    rig.stop(rig.host(0));
    rig.start(rig.host(0));
  }
  ASSERT_TRUE(eventually([&] { return answered == kRecords; }));
  EXPECT_EQ(rig[rig.host(0)].replica->updates().size(), length);
}

TEST(Receipts, ARefusalBehindAWaitingRecordIsNotSentAgain) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  ASSERT_TRUE(client.synchronize());
  rig.stop(0);
  std::atomic<Outcome> first{Outcome::kUnknown};
  client.submit({.update = "waits"}, [&](Receipt receipt) { first = receipt.outcome; });
  client.node_status();  // Ends the bundle.
  EXPECT_EQ(client.submit({.update = "refused", .handler = HandlerKind{9}}).outcome, Outcome::kNoHandler);
  rig.stop(rig.host(0));
  rig.start_all();
  EXPECT_TRUE(client.submit({.update = "after"}));
  EXPECT_EQ(first, Outcome::kOk);
  EXPECT_THAT(rig[rig.host(0)].replica->updates(), testing::ElementsAre("waits", "after"));
}

TEST(Receipts, AClientThatOutlivesItsHostsMemoryGoesOn) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  const auto before = client.submit({.update = "before"});
  for (const MemberIndex member : {0, 1}) rig.lose_memory(member);
  rig.start_all();
  EXPECT_TRUE(client.wait_in_force(client.submit({.update = "after"}).position, 60s));
  EXPECT_TRUE(client.wait_in_force(before.position, 0s));
}

TEST(Receipts, AClientThatOutlivesALostLogCallsNothingInForce) {
  Rig rig(1, 1);
  rig.start_all();
  Client old(rig.config, rig.host(0), {.timeout = 60s});
  ASSERT_TRUE(old.submit({.update = "kept"}));
  const auto disk = rig.config.directory_of(0);
  const auto backup = rig.folder.path() / "backup";
  rig.stop(0);
  for (const char* socket : {"agent.sock", "loader.sock"}) fs::remove(disk / socket);
  fs::copy(disk, backup, fs::copy_options::recursive);
  rig.start(0);
  Position lost{};
  for (int i = 0; i < 20; ++i) lost = old.submit({.update = "lost"}).position;
  ASSERT_TRUE(old.wait_in_force(lost, 60s));

  rig.lose_memory(rig.host(0));
  rig.lose_disk(0);
  fs::rename(backup, disk);
  rig.start_all();
  const StalledReader reader(*rig[rig.host(0)].domain, "reader");
  const auto held = Client(rig.config, rig.host(0)).submit({.update = "held"});
  ASSERT_TRUE(held);
  EXPECT_EQ(old.submit({.update = "late"}).outcome, Outcome::kLogLost);
  EXPECT_FALSE(old.wait_in_force(held.position));
  EXPECT_FALSE(old.wait_in_force(lost));
  EXPECT_THAT(rig[rig.host(0)].replica->updates(), testing::ElementsAre("kept", "held"));
}

TEST(Receipts, AClientThatMissedMoreRootsThanTheLedgerRemembersGoesOn) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, rig.host(0), {.timeout = 120s});
  const Position settled = client.submit({.update = "settled"}).position;
  ASSERT_TRUE(client.wait_in_force(settled, 60s));
  Position open{};
  {
    const StalledReader reader(*rig[rig.host(0)].domain, "reader");
    open = client.submit({.update = "open"}).position;
    ASSERT_TRUE(eventually([&] { return client.progress().accepted >= open; }));
    rig.stop(rig.host(0));
  }
  rig.lose_memory(rig.host(0));
  // A root enters the ledger with its first batch, here the fence of an incarnation that never was.
  for (std::uint64_t root = 1; root <= 256; ++root) {
    rig.stop(0);
    rig.start(0);
    Session session(rig.config, 0, {.timeout = 60s});
    const auto committed = [&] {
      return session.call({{"verb", "status"}})["local"]["progress"]["accepted"];
    };
    while (session.call({{"verb", "status"}}).is_null()) std::this_thread::sleep_for(1ms);
    const auto before = committed();
    session.call({{"verb", "fence"}, {"incarnation", root}});
    while (committed() == before) std::this_thread::sleep_for(1ms);
  }
  rig.start(rig.host(0));
  const Receipt after = client.submit({.update = "after"});
  ASSERT_EQ(after.outcome, Outcome::kOk);
  EXPECT_TRUE(client.wait_in_force(after.position, 60s));
  EXPECT_TRUE(client.wait_in_force(settled, 0s));
  EXPECT_FALSE(client.wait_in_force(open)) << "nothing shows any more that this log is the one that took it";
}

TEST(Receipts, AClientThatWaitsForRoomKeepsItsOrderAtTheCap) {
  Rig rig(1, 1);
  rig.config.retired_limit_bytes = 1000;
  rig.start_all();
  Client patient(rig.config, rig.host(0), {.timeout = 60s, .wait_for_room = true});
  std::atomic<int> accepted{0};
  {
    const StalledReader reader(*rig[rig.host(0)].domain, "reader");
    for (const std::uint32_t retired : {1000, 1000, 0}) {
      patient.submit({.update = std::to_string(retired), .retired_bytes = retired},
                     [&](Receipt receipt) { accepted += receipt ? 1 : 100; });
    }
    ASSERT_TRUE(eventually([&] { return accepted == 1; }));
    Client brief(rig.config, rig.host(0), {.timeout = 4s, .wait_for_room = true});
    EXPECT_EQ(brief.submit({.update = "over", .retired_bytes = 1000}).outcome, Outcome::kRetiredLimit);
    EXPECT_EQ(brief.node_status().refused, 1);
    EXPECT_EQ(accepted, 1);
  }
  ASSERT_TRUE(eventually([&] { return accepted == 3; }));
  EXPECT_THAT(rig[rig.host(0)].replica->updates(), testing::ElementsAre("1000", "1000", "0"));
}

TEST(Receipts, AFloodIsRefusedUnsentAndLeavesRoomForASteadyWriter) {
  Rig rig(1, 1);
  rig.start_all();
  std::atomic<std::size_t> accepted{0};
  std::atomic<std::size_t> refused{0};
  std::size_t offered = 0;
  Client flood(rig.config, rig.host(0), {.timeout = 60s});
  {
    const std::jthread flooder([&](const std::stop_token& stop) {
      const std::string filler(4096, '#');
      for (; !stop.stop_requested(); ++offered) {
        flood.submit({.update = filler}, [&](Receipt receipt) {
          EXPECT_NE(receipt.outcome, Outcome::kUnknown);
          ++(receipt ? accepted : refused);
        });
      }
    });
    ASSERT_TRUE(eventually([&] { return refused > 0; }));
    Client steady(rig.config, rig.host(0), {.timeout = 60s});
    for (int i = 0; i < 5; ++i) {
      EXPECT_TRUE(eventually([&] { return bool(steady.submit({.update = "steady"})); }));
    }
  }
  EXPECT_TRUE(eventually([&] { return accepted + refused == offered; }));
  EXPECT_EQ(rig[rig.host(0)].replica->updates().size(), 5);
}

}  // namespace
}  // namespace gracetree::cluster
