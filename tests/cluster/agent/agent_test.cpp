// The public API, on a healthy cluster.
#include <set>

#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;

TEST(Cluster, EveryReplicaAppliesEveryAcceptedRecordInOneOrder) {
  Rig rig(7);
  rig.config.tls_directory = rig.folder.path() / "tls";
  rig.config.issue_certificates();
  rig.start_all();
  Load first(rig.config, rig.host(0));
  Load second(rig.config, rig.host(6));
  ASSERT_TRUE(first.advances(1000) && second.advances(1000));
  auto accepted = first.finish();
  for (auto& update : second.finish()) accepted.push_back(std::move(update));

  ASSERT_TRUE(Client(rig.config, rig.host(3)).synchronize());
  const auto order = rig[rig.host(0)].replica->updates();
  EXPECT_TRUE(std::multiset(order.begin(), order.end()) == std::multiset(accepted.begin(), accepted.end()));
  for (std::size_t i = 1; i < 7; ++i) {
    EXPECT_TRUE(rig[rig.host(i)].replica->updates() == order);
    EXPECT_TRUE(eventually([&] { return rig[rig.host(i)].replica->released >= first.last(); }));
  }
}

TEST(Cluster, AStalledReaderHoldsEveryHostsFreesAndIsNamedAtTheRoot) {
  Rig rig(5);
  rig.config.retired_limit_bytes = 1000;
  std::atomic<int> handled{0};
  rig.handlers[HandlerKind{1}] = [&](HandlerTicket, std::string_view) { ++handled; };
  rig.start_all();
  Client client(rig.config, rig.host(0));
  std::optional<StalledReader> reader(std::in_place, *rig[rig.host(4)].domain, "cpu \"17\"");
  const auto receipt = client.submit({.update = "change", .retired_bytes = 1000, .handler = HandlerKind{1}});
  ASSERT_TRUE(receipt);
  std::atomic<int> synchronized{0};
  for (const auto urgency : {Urgency::kNormal, Urgency::kExpedited}) {
    client.synchronize(urgency, [&](Receipt done) { synchronized += done ? 1 : 100; });
  }

  ASSERT_TRUE(eventually([&] { return !rig.named("stall").empty(); }));
  EXPECT_THAT(rig.named("stall"), ElementsAre("cpu \"17\""));
  const auto holders = client.status().holders;
  ASSERT_EQ(holders.size(), 1);
  EXPECT_EQ(holders[0].host, "host4");
  EXPECT_THAT(holders[0].processors, ElementsAre("cpu \"17\""));
  EXPECT_EQ(client.submit({.update = "over", .retired_bytes = 1000}).outcome, Outcome::kRetiredLimit);
  EXPECT_FALSE(client.wait_in_force(receipt.position, 0ms));
  EXPECT_EQ(synchronized + handled, 0);
  for (std::size_t i = 0; i < 5; ++i) {
    EXPECT_THAT(rig[rig.host(i)].replica->updates(), ElementsAre("change"));
    EXPECT_LT(rig[rig.host(i)].replica->released, receipt.position);
  }

  reader.reset();
  EXPECT_TRUE(client.wait_in_force(receipt.position, 60s));
  EXPECT_TRUE(eventually([&] { return synchronized == 2 && handled == 1; }));
}

TEST(Cluster, AHandlerRunsOnOneHostAndIsTriedAgainIfItThrows) {
  Rig rig(3);
  std::mutex mutex;
  std::multimap<Position, std::string> ran;
  std::atomic<bool> fail{true};
  rig.handlers[HandlerKind{7}] = [&](HandlerTicket ticket, std::string_view payload) {
    if (fail.exchange(false)) throw Error("not now");
    const std::lock_guard lock(mutex);
    ran.emplace(Position{std::stoull(to_string(ticket))}, payload);
  };
  rig.start_all();
  Client client(rig.config, rig.host(1));
  std::multimap<Position, std::string> expected;
  for (int i = 0; i < 20; ++i) {
    const auto payload = "file" + std::to_string(i);
    expected.emplace(client.submit({.handler = HandlerKind{7}, .payload = payload}).position, payload);
  }
  ASSERT_TRUE(eventually([&] {
    const std::lock_guard lock(mutex);
    return ran.size() >= expected.size();
  }));
  ASSERT_TRUE(client.synchronize());
  const std::lock_guard lock(mutex);
  EXPECT_EQ(ran, expected);
}

TEST(Cluster, AHandlerIsToldWhenItMayHaveRunBefore) {
  Rig rig(1, 1);
  std::mutex mutex;
  std::map<std::string, std::vector<bool>> calls;
  std::atomic<bool> failing{true};
  rig.handlers[HandlerKind{7}] = [&](HandlerTicket, std::string_view payload, bool maybe_ran) {
    const std::lock_guard lock(mutex);
    calls[std::string(payload)].push_back(maybe_ran);
    if (payload == "throws" ? !maybe_ran : payload == "inherited" && failing) throw Error("not now");
  };
  const auto calls_of = [&](const std::string& payload) {
    const std::lock_guard lock(mutex);
    return calls[payload];
  };
  rig.start_all();
  Client client(rig.config, rig.host(0));
  for (const auto* payload : {"plain", "throws"})
    EXPECT_TRUE(client.submit({.handler = HandlerKind{7}, .payload = payload}));
  EXPECT_TRUE(eventually([&] { return calls_of("throws") == std::vector{false, true}; }));
  EXPECT_EQ(calls_of("plain"), std::vector{false});

  EXPECT_TRUE(client.submit({.handler = HandlerKind{7}, .payload = "inherited"}));
  ASSERT_TRUE(eventually([&] { return !calls_of("inherited").empty(); }));
  rig.stop(rig.host(0));
  failing = false;
  const auto before = calls_of("inherited").size();
  rig.start(rig.host(0));
  ASSERT_TRUE(eventually([&] { return calls_of("inherited").size() > before; }));
  EXPECT_FALSE(calls_of("inherited").front());
  EXPECT_TRUE(calls_of("inherited").back());
  rig.stop(rig.host(0));
}

TEST(Cluster, AHostThatHasLeftHoldsNothingUpAndCatchesUpWhenItJoins) {
  Rig rig(3);
  rig.start_all();
  const auto leaver = rig.host(0);
  Client own(rig.config, leaver);
  {
    const StalledReader reader(*rig[leaver].domain, "reader");
    EXPECT_THAT(error_of([&] { own.leave(); }), HasSubstr("\"reader\""));
  }
  own.leave();
  EXPECT_EQ(own.submit({.update = "refused"}).outcome, Outcome::kNotMember);
  rig.stop(leaver);
  rig.start(leaver);

  Client other(rig.config, rig.host(2));
  EXPECT_TRUE(other.wait_in_force(other.submit({.update = "while away"}).position, 60s));
  EXPECT_EQ(own.node_status().state, "left");
  EXPECT_EQ(own.node_status().traffic.messages_received, 0);
  EXPECT_TRUE(rig[leaver].replica->updates().empty());

  own.join();
  EXPECT_THAT(rig[leaver].replica->updates(), ElementsAre("while away"));
  EXPECT_TRUE(own.submit({.update = "back"}));
}

TEST(Cluster, AHostCannotLeaveWhileAnOfflineProcessorReadsUnderAGuard) {
  Rig rig(1, 1);
  rig.start_all();
  Client client(rig.config, rig.host(0));
  Processor processor(*rig[rig.host(0)].domain, "guarded");
  processor.offline();
  {
    const Guard guard(processor);
    EXPECT_THAT(error_of([&] { client.leave(); }), HasSubstr("\"guarded\""));
  }
  client.leave();
  EXPECT_EQ(client.node_status().state, "left");
}

TEST(Cluster, WaitsEndWhenTheirHostLeaves) {
  Rig rig(2);
  rig.start_all();
  const StalledReader reader(*rig[rig.host(1)].domain, "reader");
  Client client(rig.config, rig.host(0));
  std::atomic<Outcome> synchronized{Outcome::kOk};
  client.synchronize(Urgency::kNormal, [&](Receipt receipt) { synchronized = receipt.outcome; });
  const auto held = client.submit({.update = "held"});
  ASSERT_TRUE(held);
  client.leave();
  EXPECT_TRUE(eventually([&] { return synchronized == Outcome::kUnknown; }));
  EXPECT_FALSE(client.wait_in_force(held.position));
}

TEST(Cluster, StuckHandlersAreNamedAndDelayNoOther) {
  Rig rig(1, 1);
  std::atomic<bool> released{false};
  std::atomic<int> attempts{0};
  rig.handlers[HandlerKind{1}] = [&](HandlerTicket, std::string_view) { released.wait(false); };
  rig.handlers[HandlerKind{2}] = [&](HandlerTicket, std::string_view) {
    if (++attempts == 1) throw 1;
  };
  rig.start_all();
  Client client(rig.config, rig.host(0));
  for (int i = 0; i < 10; ++i) EXPECT_TRUE(client.submit({.handler = HandlerKind{1}}));
  EXPECT_TRUE(client.submit({.handler = HandlerKind{2}}));
  EXPECT_TRUE(eventually([&] { return attempts == 2; }));
  EXPECT_TRUE(eventually([&] { return rig.named("stall") == std::vector<std::string>(10, "handler 1"); }));
  released = true;
  released.notify_all();
  rig.stop(rig.host(0));
}

TEST(Cluster, OneHostNeedsNoEtcdAndKeepsItsDataThroughARestart) {
  Rig rig(1, 1);
  rig.config.etcd_program = "/nonexistent";
  rig.start_all();
  Client client(rig.config, rig.host(0));
  const std::string largest(kMaxRecordBytes, 'x');
  EXPECT_EQ(client.submit({.update = largest, .payload = "x"}).outcome, Outcome::kTooLarge);
  EXPECT_TRUE(client.submit({.update = largest}));
  EXPECT_EQ(Client(rig.config, 0).submit({.update = "no"}).outcome, Outcome::kNotMember);
  rig.lose_memory(0);
  rig.lose_memory(1);
  EXPECT_EQ(Client(rig.config, 1, {.timeout = 100ms}).submit({.update = "no"}).outcome, Outcome::kNoQuorum);
  rig.start_all();
  EXPECT_TRUE(client.synchronize(Urgency::kExpedited));
  EXPECT_TRUE(rig[1].replica->updates() == std::vector{largest});
}

}  // namespace
}  // namespace gracetree::cluster
