// Who is refused when an agent has more requests than the cluster can take.
#include <fcntl.h>

#include <future>

#include "cluster/agent/local_frames.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

/// Applies a few thousand records of a flood each second.
class SlowReplica : public ListReplica {
 public:
  Verdict decide(const Record& record) override {
    if (record.update.starts_with('#')) std::this_thread::sleep_for(200us);
    for (; record.update == "hold" && held; std::this_thread::sleep_for(1ms)) stopped = true;
    stopped = false;
    return ListReplica::decide(record);
  }

  /// While set, a record that says "hold" stops the replica.
  std::atomic<bool> held{false};
  std::atomic<bool> stopped{false};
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
    flooder_ = std::jthread([this](const std::stop_token& stop) {
      const std::string filler(kRecordBytes, '#');
      for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
        for (int i = 0; i < 10 && unanswered_ < most_unanswered_; ++i) submit(filler);
      }
    });
    ASSERT_TRUE(eventually([&] { return refused_ > 0; }));
  }

  void submit(std::string_view update) {
    ++unanswered_;
    const bool watched = watching_;
    watched_ += watched ? 1 : 0;
    flood_->submit({.update = update}, [this, watched, caller = std::this_thread::get_id()](Receipt receipt) {
      --unanswered_;
      watched_busy_ += watched && receipt.outcome == Outcome::kBusy ? 1 : 0;
      refused_ += receipt ? 0 : 1;
      refused_at_once_ += std::this_thread::get_id() == caller ? 1 : 0;
    });
  }

  /// Leaves the replica stopped, unless the agent takes the whole offer, which then was no flood.
  bool stop_during_flood(SlowReplica& replica, Client& observer) {
    replica.held = true;
    const bool stopped = eventually([&] {
      submit("hold");
      return replica.stopped.load();
    });
    const std::uint64_t before = observer.node_status().refused;
    const auto is_refused = [&] { return observer.node_status().refused > before; };
    EXPECT_TRUE(eventually([&] { return is_refused() || unanswered_ >= most_unanswered_; }));
    if (stopped && is_refused()) return true;
    replica.held = false;
    EXPECT_TRUE(eventually([&] { return !replica.stopped && is_refused(); }));
    return false;
  }

  Rig rig_{1, 1};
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
  auto& replica = dynamic_cast<SlowReplica&>(*rig_[rig_.host(0)].replica);
  Client other(rig_.config, rig_.host(0), {.timeout = 60s});
  ASSERT_TRUE(eventually([&] { return stop_during_flood(replica, other); }));
  std::this_thread::sleep_for(1s);
  // The client's own limit would refuse too, but only after 32 MiB had been left without an answer.
  const std::uint64_t before = other.node_status().refused;
  watching_ = true;
  most_unanswered_ += kRecordsPerMebibyte;
  EXPECT_TRUE(eventually([&] { return watched_ > 2000 && other.node_status().refused > before + 2000; }));
  watching_ = false;
  EXPECT_TRUE(eventually([&] { return watched_busy_ == watched_; }));
  replica.held = false;
  EXPECT_TRUE(eventually([&] { return bool(flood_->submit({.update = "after"})); }));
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
  Outcome next_outcome() { return Receipts::decode(await(socket_, Local::kReceipts)).first.outcome; }

  void submit(std::string_view update) {
    ++header_.first;
    std::string body = header_.encode();
    Request{.submission = {.update = update}}.append_to(body);
    send(socket_, Local::kRequests, body);
  }

  void stop_the_replica_and_flood() {
    replica().held = true;
    submit("hold");
    EXPECT_TRUE(eventually([&] { return replica().stopped.load(); }));
    send(socket_, Local::kShed, pack(std::uint64_t{1}));
    EXPECT_TRUE(eventually([&] { return observer_->node_status().refused > 0; }));
  }

  void expect_refusal_until_the_replica_goes_on() {
    std::this_thread::sleep_for(1100ms);
    submit("too late");
    EXPECT_TRUE(eventually([&] { return observer_->node_status().refused > 1; }));
    replica().held = false;
    EXPECT_NE(next_outcome(), Outcome::kOk);
    EXPECT_TRUE(eventually([&] {
      submit("after");
      return std::ranges::count(replica().updates(), "after") > 0;
    }));
  }

  Rig rig_{1, 1};
  std::optional<Client> observer_;
  asio::io_context io_;
  Socket socket_{io_};
  RequestsHeader header_;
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
