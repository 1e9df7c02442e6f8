// A client's window, in front of a model of a store and a replica.
#include "cluster/protocol/flow/client_window.hpp"

#include <gtest/gtest.h>

#include <span>
#include <vector>

namespace gracetree::protocol {
namespace {

using namespace std::chrono_literals;

/// The store commits all that has gathered, one batch at a time. The replica applies one record at a time.
class ProtocolClientWindow : public testing::Test {
 protected:
  static constexpr std::uint64_t kWork = 64;  // Of each record.
  static constexpr Duration kStep = 100us;
  static constexpr std::uint64_t kEndless = 1'000'000'000;

  struct Client {
    ClientWindow window;
    std::uint64_t each_step = 0;
    std::uint64_t waiting = 0;
    std::uint64_t taken = 0;
    std::uint64_t answered = 0;
    std::uint64_t most_waiting = 0;  // After a step.
    Duration longest{};              // From being taken until the answer.
  };

  void run_for(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += kStep) {
      for (Client& client : clients) take(client);
      commit();
      apply();
    }
  }

  std::vector<Client> clients{2};
  Duration commit_time = 2ms;
  std::uint64_t applied_each_step = 20;  // 200,000 records a second.
  bool answers_whole_batches = false;

 private:
  struct Record {
    Client* client;
    std::uint64_t number;
    Time taken_at;
    bool ends_batch = false;
  };

  [[nodiscard]] std::uint64_t name_of(const Client& client) const { return &client - clients.data(); }

  void take(Client& client) {
    const auto waiting = std::ranges::count_if(clients, [](const Client& each) { return each.waiting > 0; });
    client.window.yield_to(rivals_, name_of(client), std::max<std::size_t>(waiting, 1), now_);
    for (client.waiting += client.each_step; client.waiting > 0; --client.waiting) {
      if (client.window.room(now_) == 0) {
        client.window.note_held(now_);
        break;
      }
      client.window.note_taken(++client.taken, kWork, now_, now_);
      gathered_.push_back({&client, client.taken, now_});
    }
    client.most_waiting = std::max(client.most_waiting, client.waiting);
  }

  void commit() {
    if (now_ < commit_ends_) return;
    for (const Record& record : std::exchange(committing_, std::exchange(gathered_, {}))) {
      record.client->window.note_logged(record.number, now_);
      rivals_.note(name_of(*record.client), kWork, now_);
      unapplied_.push_back(record);
    }
    if (!unapplied_.empty()) unapplied_.back().ends_batch = true;
    commit_ends_ = committing_.empty() ? now_ : now_ + commit_time;
  }

  void apply() {
    for (std::uint64_t left = applied_each_step; left > 0 && !unapplied_.empty(); --left) {
      applied_.push_back(unapplied_.front());
      unapplied_.pop_front();
      if (answers_whole_batches && !applied_.back().ends_batch) continue;
      for (const Record& record : std::exchange(applied_, {})) {
        Client& client = *record.client;
        client.window.note_answered(client.answered = record.number, now_);
        client.longest = std::max(client.longest, now_ - record.taken_at);
      }
    }
  }

  Time now_ = Time{} + 1h;
  Time commit_ends_;
  Rivals rivals_;
  std::deque<Record> gathered_, committing_, unapplied_, applied_;
};

TEST_F(ProtocolClientWindow, ABurstKeepsTheReplicaBusyAndLittleOfItIsInFrontOfOthers) {
  clients[0].waiting = 50'000;  // The replica needs 250 ms for that.
  clients[1].each_step = 1;
  run_for(300ms);
  EXPECT_EQ(clients[0].answered, 50'000U);
  EXPECT_LT(clients[1].longest, 15ms);
  EXPECT_EQ(clients[1].most_waiting, 0U);
}

TEST_F(ProtocolClientWindow, NorIsMuchOfAFloodThatGoesOn) {
  clients[0].waiting = kEndless;
  clients[1].each_step = 1;
  run_for(5s);
  EXPECT_GT(clients[0].answered, 900'000U);
  EXPECT_LT(clients[1].longest, 15ms);
}

TEST_F(ProtocolClientWindow, NorIsMuchOfACrowdOfFloods) {
  clients.resize(25);
  for (Client& client : std::span(clients).subspan(1)) client.waiting = kEndless;
  for (int change = 0; change < 150; ++change) {
    if (change == 50) clients[0].longest = {};
    ++clients[0].waiting;
    run_for(10ms);
  }
  EXPECT_LT(clients[0].longest, 15ms);
  for (const Client& client : std::span(clients).subspan(1)) EXPECT_GT(client.answered, 8000U);
}

TEST_F(ProtocolClientWindow, AFloodThatComesLaterGetsAnEqualShare) {
  clients[0].waiting = kEndless;
  run_for(1s);
  clients[1].waiting = kEndless;
  run_for(1s);
  const std::uint64_t first = clients[0].answered;
  const std::uint64_t second = clients[1].answered;
  run_for(1s);
  EXPECT_GT(clients[0].answered - first, 90'000U);
  EXPECT_GT(clients[1].answered - second, 90'000U);
}

TEST_F(ProtocolClientWindow, AnOnlyWriterHasALongerQueueThatIsStillBounded) {
  clients[0].waiting = kEndless;
  run_for(5s);
  EXPECT_GT(clients[0].longest, ClientWindow::kLongestQueue);
  EXPECT_LT(clients[0].longest, 2 * ClientWindow::kLongestQueue);
}

TEST_F(ProtocolClientWindow, AShortQueueKeepsBusyAReplicaThatAnswersWholeBatches) {
  answers_whole_batches = true;
  commit_time = 700us;
  applied_each_step = 300;
  clients[0].waiting = kEndless;
  for (int change = 0; change < 100; ++change) {
    ++clients[1].waiting;
    run_for(5ms);
  }
  EXPECT_GT(clients[0].answered, 1'200'000U) << "the replica could have applied 1,500,000";
  EXPECT_LT(clients[1].longest, 8ms);
}

TEST_F(ProtocolClientWindow, EqualFloodsHaveLongQueuesUntilALightWriterComes) {
  clients.resize(3);
  clients[0].waiting = clients[1].waiting = kEndless;
  run_for(2s);
  clients[0].longest = {};
  run_for(1s);
  EXPECT_GT(clients[0].longest, ClientWindow::kLongestQueue * 3 / 4);
  clients[2].each_step = 1;
  run_for(500ms);
  clients[2].longest = {};
  run_for(2s);
  EXPECT_LT(clients[2].longest, 15ms);
}

TEST_F(ProtocolClientWindow, AFloodThatHasEndedDoesNotShortenAnothersQueue) {
  clients[0].waiting = clients[1].waiting = kEndless;
  run_for(2s);
  clients[1].waiting = 0;
  run_for(500ms);
  clients[0].longest = {};
  run_for(300ms);
  EXPECT_GT(clients[0].longest, ClientWindow::kLongestQueue / 2);
}

TEST_F(ProtocolClientWindow, AUsualLoadIsNotHeldBackByAStalledReplica) {
  clients[0].each_step = 5;
  run_for(1s);
  clients[0].most_waiting = 0;
  applied_each_step = 0;
  run_for(2s);
  EXPECT_EQ(clients[0].most_waiting, 0U);
}

TEST_F(ProtocolClientWindow, AUsualLoadWaitsLessThanACommitForAStoreThatSuddenlySlows) {
  clients[0].each_step = 5;
  run_for(1s);
  commit_time = 200ms;
  run_for(3s);
  EXPECT_LT(clients[0].most_waiting, 5 * static_cast<std::uint64_t>(commit_time / kStep));
  EXPECT_LT(clients[0].waiting, 5 * static_cast<std::uint64_t>(commit_time / kStep) / 4);
}

TEST_F(ProtocolClientWindow, AFloodRegainsItsRateAfterTheStoreHasSlowed) {
  clients[0].waiting = kEndless;
  run_for(1s);
  commit_time = 50ms;
  run_for(3s);
  const std::uint64_t before = clients[0].answered;
  run_for(1s);
  EXPECT_GT(clients[0].answered - before, 180'000U);
}

}  // namespace
}  // namespace gracetree::protocol
