// Who is refused when an agent has more requests than the cluster can take.
#include <fcntl.h>

#include <future>
#include <map>

#include "cluster/agent/local_frames.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

/// Applies a few thousand records of a flood each second.
class SlowReplica : public ListReplica {
 public:
  Verdict decide(const Record& record) override {
    const bool of_flood = record.update.starts_with('#');
    if (of_flood) std::this_thread::sleep_for(200us);
    const bool stops = of_flood ? number_of(record.update) < stops_before : record.update == "hold";
    for (; stops && held; std::this_thread::sleep_for(1ms)) stopped = true;
    watched += record.update.ends_with('!') ? 1 : 0;
    return ListReplica::decide(record);
  }

  /// While set, the replica stops at a record that says "hold", or at a flood's that is numbered below
  /// `stops_before`.
  std::atomic<bool> held{false};
  std::atomic<std::uint64_t> stops_before{0};
  std::atomic<bool> stopped{false};
  std::atomic<int> watched{0};  ///< Records that end with '!'.

 private:
  static std::uint64_t number_of(std::string_view update) {
    update.remove_prefix(1);
    return take<std::uint64_t>(update);
  }
};

/// Offers 40 MB a second, and stays under the client's own limit of 32 MiB even if the agent gets no core.
class Overload : public testing::Test {
 protected:
  static constexpr std::size_t kRecordBytes = 4096;
  static constexpr std::size_t kRecordsPerMebibyte = (1 << 20) / kRecordBytes;

  void SetUp() override {
    rig_.make_replica = [] { return std::make_unique<SlowReplica>(); };
    rig_.start_all();
    flood_.emplace(rig_.config, rig_.host(0), ClientOptions{.timeout = 60s});
    replica_ = &dynamic_cast<SlowReplica&>(*rig_[rig_.host(0)].replica);
    flooder_ = std::jthread([this](const std::stop_token& stop) {
      for (std::uint64_t number = 0; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        for (int i = 0; i < 10 && unanswered_ < most_unanswered_; ++i) {
          std::string update = '#' + pack(++number);
          update.resize(kRecordBytes, watching_ ? '!' : '#');
          submit(update, number);
        }
      }
    });
    ASSERT_TRUE(eventually([&] { return refused_ > 0; }));
  }

  void submit(std::string_view update, std::uint64_t number = 0) {
    ++unanswered_;
    const bool watched = update.ends_with('!');
    watched_ += watched ? 1 : 0;
    const auto caller = std::this_thread::get_id();
    flood_->submit({.update = update}, [this, watched, number, caller](Receipt receipt) {
      const bool at_once = std::this_thread::get_id() == caller;
      --unanswered_;
      watched_busy_ += watched && receipt.outcome == Outcome::kBusy ? 1 : 0;
      refused_ += receipt ? 0 : 1;
      refused_at_once_ += at_once ? 1 : 0;
      if (!receipt && !at_once) replica_->stops_before = number;
    });
  }

  Rig rig_{1, 1};
  SlowReplica* replica_ = nullptr;
  std::atomic<std::size_t> most_unanswered_{30 * kRecordsPerMebibyte};
  std::atomic<bool> watching_{false};
  std::atomic<std::size_t> watched_{0};       ///< Records that were offered while watching_,
  std::atomic<std::size_t> watched_busy_{0};  ///< and those of them that got kBusy.
  std::atomic<std::size_t> unanswered_{0};
  std::atomic<std::size_t> refused_{0};
  std::atomic<std::size_t> refused_at_once_{0};
  std::optional<Client> flood_;
  std::jthread flooder_;
};

TEST_F(Overload, ExpeditedCallsUseNoneOfTheirClientsShare) {
  std::atomic<int> accepted{0};
  std::atomic<int> answered{0};
  const auto count = [&](Receipt receipt) {
    accepted += receipt ? 1 : 0;
    ++answered;
  };
  Client client(rig_.config, rig_.host(0), {.timeout = 60s});
  constexpr int kRounds = 2000;
  for (int round = 0; round < kRounds; ++round, std::this_thread::sleep_for(500us)) {
    for (int i = 0; i < 25; ++i) client.synchronize(Urgency::kExpedited, [](Receipt) {});
    round % 2 == 0 ? client.submit({.update = "steady"}, count) : client.synchronize(Urgency::kNormal, count);
  }
  ASSERT_TRUE(eventually([&] { return answered == kRounds; }));
  EXPECT_EQ(accepted, kRounds);
}

TEST_F(Overload, TheClientRefusesAFloodItselfUntilItEndsAndTheAgentCountsThat) {
  ASSERT_TRUE(eventually([&] { return refused_at_once_ > 5000; }));
  flooder_ = {};
  ASSERT_TRUE(flood_->synchronize());
  EXPECT_GT(flood_->node_status().refused, refused_ - refused_at_once_ + 2500);
  EXPECT_TRUE(eventually([&] {
    std::this_thread::sleep_for(1s);
    const std::size_t before = refused_at_once_;
    for (int i = 0; i < 20'000; ++i) submit("a burst");
    return refused_at_once_ == before;
  }));
}

TEST_F(Overload, ANormalSynchronizeOutlastsTheRefusedRecordsAroundIt) {
  for (int i = 0; i < 5; ++i) EXPECT_EQ(flood_->synchronize().outcome, Outcome::kOk);
}

TEST_F(Overload, AFloodIsRefusedWhileItsHostCannotAnswerAndIsServedAgainAfter) {
  Client other(rig_.config, rig_.host(0), {.timeout = 60s});
  // It stops at a record that a refusal has overtaken, so the client is flooding on a machine of any speed.
  replica_->held = true;
  EXPECT_TRUE(eventually([&] { return replica_->stopped.load(); }));
  std::this_thread::sleep_for(1s);
  // The client's own limit would refuse too, but only after 32 MiB had been left without an answer.
  const std::uint64_t before = other.node_status().refused;
  watching_ = true;
  most_unanswered_ += kRecordsPerMebibyte;
  EXPECT_TRUE(eventually([&] { return watched_ > 2000 && other.node_status().refused > before + 2000; }));
  watching_ = false;
  EXPECT_TRUE(eventually([&] { return watched_busy_ == watched_; }));
  replica_->held = false;
  EXPECT_TRUE(eventually([&] { return bool(flood_->submit({.update = "after"})); }));
  EXPECT_EQ(replica_->watched, 0);
}

/// The test plays the client, so that it counts as flooding on a machine of any speed.
class PlayedFlood : public testing::Test {
 protected:
  void SetUp() override {
    rig_.make_replica = [] { return std::make_unique<SlowReplica>(); };
    rig_.start_all();
    observer_.emplace(rig_.config, rig_.host(0), ClientOptions{.timeout = 60s});
    const File folder(rig_.config.directory_of(rig_.host(0)), O_PATH | O_DIRECTORY);
    socket_.connect(socket_in(folder));
    send(socket_, Local::kHello, pack(kLocalWireVersion, std::uint64_t{7}, std::uint64_t{0}));
    AgentState state;
    while (!state.takes_records) state = AgentState::decode(await(socket_, Local::kState));
    header_.incarnation = state.incarnation;
  }

  SlowReplica& replica() { return dynamic_cast<SlowReplica&>(*rig_[rig_.host(0)].replica); }

  /// Returns the request's number.
  std::uint64_t submit(std::string_view update) {
    ++header_.first;
    std::string body = header_.encode();
    Request{.submission = {.update = update}}.append_to(body);
    send(socket_, Local::kRequests, body);
    return header_.first;
  }

  /// Empty if no receipt comes.
  std::optional<Outcome> outcome_of(std::uint64_t request) {
    const bool is_answered = eventually([&] {
      while (socket_.available() > 0) {
        if (const auto body = read_if(socket_, Local::kReceipts)) note(Receipts::decode(*body));
      }
      return outcomes_.contains(request);
    });
    return is_answered ? std::optional(outcomes_.at(request)) : std::nullopt;
  }

  void note(const Receipts& receipts) {
    for (std::uint32_t i = 0; i < receipts.count; ++i)
      EXPECT_TRUE(outcomes_.emplace(receipts.request + i, receipts.first.outcome).second);
  }

  void stop_the_replica_and_flood() {
    replica().held = true;
    held_ = submit("hold");
    EXPECT_TRUE(eventually([&] { return replica().stopped.load(); }));
    send(socket_, Local::kShed, pack(std::uint64_t{1}));
    EXPECT_TRUE(eventually([&] { return observer_->node_status().refused > 0; }));
  }

  void expect_refusal_until_the_replica_goes_on() {
    std::this_thread::sleep_for(1100ms);
    EXPECT_EQ(outcome_of(submit("too late")), Outcome::kBusy);
    EXPECT_GT(observer_->node_status().refused, 1U);
    EXPECT_FALSE(outcomes_.contains(held_));
    replica().held = false;
    EXPECT_EQ(outcome_of(held_), Outcome::kOk);
    EXPECT_TRUE(eventually([&] { return outcome_of(submit("after")) == Outcome::kOk; }));
    EXPECT_THAT(replica().updates(), testing::Contains("after"));
    EXPECT_THAT(replica().updates(), testing::Not(testing::Contains("too late")));
  }

  Rig rig_{1, 1};
  std::optional<Client> observer_;
  asio::io_context io_;
  Socket socket_{io_};
  RequestsHeader header_;
  std::uint64_t held_ = 0;
  std::map<std::uint64_t, Outcome> outcomes_;
};

TEST_F(PlayedFlood, IsRefusedBehindAStuckReplicaThoughItHasPaused) {
  stop_the_replica_and_flood();
  expect_refusal_until_the_replica_goes_on();
}

TEST_F(PlayedFlood, IsRefusedBehindAStuckReplicaThoughItsWholeBacklogWasTaken) {
  stop_the_replica_and_flood();
  submit("the last of the backlog");
  expect_refusal_until_the_replica_goes_on();
}

TEST(LargeRecords, LetOtherWritersGoBetweenThem) {
  Rig rig(1, 1);
  rig.start_all();
  std::array<std::promise<Receipt>, 3> large;
  std::promise<Receipt> small;
  const ClientOptions patient{.timeout = 60s, .wait_for_room = true};
  Client bulk(rig.config, rig.host(0), patient);
  Client steady(rig.config, rig.host(0), patient);
  ASSERT_TRUE(bulk.synchronize() && steady.synchronize());
  // A client's linger is over before the second of these calls leaves, so its records have then arrived.
  const auto await_arrival = [](Client& client) {
    std::this_thread::sleep_for(10ms);
    for (int call = 0; call < 2; ++call) client.node_status();
  };

  rig.stop(0);
  const std::string filler(2 << 20, '#');
  for (auto& each : large) bulk.submit({.update = filler}, [&each](Receipt r) { each.set_value(r); });
  ASSERT_TRUE(eventually([&] { return bulk.node_status().times.queue > 100ms; }));
  steady.submit({.update = "small"}, [&](Receipt receipt) { small.set_value(receipt); });
  await_arrival(steady);
  rig.start(0);

  const Receipt between = small.get_future().get();
  ASSERT_TRUE(between);
  EXPECT_TRUE(large[0].get_future().get());
  EXPECT_GT(large[1].get_future().get().position, between.position);
  EXPECT_TRUE(large[2].get_future().get());
}

TEST(Burst, ThatLosesItsRootIsRefusedAndDoesNotWaitForItsTimeout) {
  Rig rig(1, 1);
  rig.make_replica = [] { return std::make_unique<SlowReplica>(); };
  rig.start_all();
  std::atomic<int> accepted{0};
  std::atomic<int> refused{0};
  Client client(rig.config, rig.host(0), {.timeout = 10min});
  for (std::uint64_t number = 0; number < 4000; ++number) {
    std::string update = '#' + pack(number);
    update.resize(4096, '#');
    client.submit({.update = update}, [&](Receipt receipt) { ++(receipt ? accepted : refused); });
  }
  ASSERT_TRUE(eventually([&] { return accepted > 50 || refused > 0; }));
  rig.stop(0);
  EXPECT_TRUE(eventually([&] { return refused > 0; }));
}

// With no root the host's credit stays used up, until the host refuses all that it has not taken.
TEST(Burst, ThatHasUsedUpTheCreditKeepsNoLightWriterWaiting) {
  Rig rig(1, 1);
  rig.start_all();
  std::atomic<int> refused{0};
  std::promise<Receipt> answer;
  Client burst(rig.config, rig.host(0), {.timeout = 10min});
  Client light(rig.config, rig.host(0), {.timeout = 10min});
  ASSERT_TRUE(burst.synchronize() && light.synchronize());
  rig.stop(0);
  const std::string filler(4096, '#');
  for (int i = 0; i < 2000; ++i)
    burst.submit({.update = filler}, [&](Receipt receipt) { refused += receipt ? 0 : 1; });
  ASSERT_TRUE(eventually([&] { return refused > 0 || light.node_status().times.queue > 20ms; }));
  light.submit({.update = "light"}, [&](Receipt receipt) { answer.set_value(receipt); });
  light.node_status();
  const bool came_in_time = light.node_status().refused == 0;
  ASSERT_TRUE(eventually([&] { return refused > 0; }));
  rig.start(0);
  EXPECT_TRUE(answer.get_future().get() || !came_in_time);
}

TEST(ClientLimits, ExpeditedCallsLeaveRoomForOthers) {
  const Rig rig(1, 1);
  int refused = 0;
  const auto count = [&](Receipt receipt) { refused += receipt.outcome == Outcome::kBusy ? 1 : 0; };
  Client client(rig.config, rig.host(0), {.timeout = 60s, .max_in_flight = 10});
  for (int i = 0; i < 20; ++i) client.synchronize(Urgency::kExpedited, count);
  EXPECT_EQ(refused, 15);
  client.synchronize(Urgency::kNormal, count);
  client.submit({.update = "record"}, count);
  EXPECT_EQ(refused, 15);
}

class RunReplica : public ListReplica {
 public:
  void begin_batch(std::span<const Record> records) override {
    for (const Record& record : records) announced_.emplace_back(record.update);
  }
  void end_batch() override { EXPECT_EQ(updates(), announced_); }

 private:
  std::vector<std::string> announced_;
};

TEST(Burst, EachRunAppliesJustTheRecordsThatItBeganWith) {
  Rig rig(1, 1);
  auto& node = rig[rig.host(0)];
  node.domain = Domain::anonymous({.heap_bytes = 64 << 20});
  node.replica = std::make_unique<RunReplica>();
  rig.start_all();
  std::vector<std::string> sent;
  std::vector<std::string> accepted;
  std::atomic<std::size_t> answered = 0;
  Client client(rig.config, rig.host(0));
  while (sent.size() < 2000) sent.push_back(std::to_string(sent.size()));
  for (const std::string& update : sent) {
    client.submit({.update = update}, [&](Receipt receipt) {
      if (receipt) accepted.push_back(update);
      ++answered;
    });
  }
  ASSERT_TRUE(eventually([&] { return answered == sent.size(); }));
  EXPECT_FALSE(accepted.empty());
  EXPECT_EQ(node.replica->updates(), accepted);
}

}  // namespace
}  // namespace gracetree::cluster
