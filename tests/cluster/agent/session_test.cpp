// A client, with the test playing its agent.
#include <fcntl.h>

#include <future>

#include "cluster/agent/local_frames.hpp"
#include "cluster/support.hpp"
#include "gracetree/cluster_client.hpp"

namespace gracetree::cluster {
namespace {

class PlayedAgent : public testing::Test {
 protected:
  static constexpr std::uint64_t kHistory = 77;

  PlayedAgent() {
    make_directory(config_.directory_of(kHost));
    const File directory(config_.directory_of(kHost), O_PATH | O_DIRECTORY);
    acceptor_ = asio::local::stream_protocol::acceptor(io_, socket_in(directory));
  }

  Socket greet_as(Incarnation incarnation, Position accepted) {
    Socket socket = acceptor_.accept();
    const AgentState state{Membership::State::joined, true, incarnation, kHistory, {.accepted = accepted}};
    send(socket, Local::kState, state.encode());
    return socket;
  }

  static constexpr MemberIndex kHost = 3;
  ScratchFolder folder_;
  Config config_ = Config::loopback(1, folder_.path());
  asio::io_context io_;
  asio::local::stream_protocol::acceptor acceptor_{io_};
};

TEST_F(PlayedAgent, IsAskedWhetherItsLogHoldsTheLastReceipt) {
  Client client(config_, kHost);
  Socket first = greet_as(Incarnation{1}, Position{5});
  auto receipt = std::async(std::launch::async, [&] { return client.submit({.update = "x"}); });
  const std::string requests = await(first, Local::kRequests);
  std::string_view in = requests;
  send(first, Local::kReceipts,
       Receipts{RequestsHeader::take_from(in).first, 1, {Outcome::kOk, Position{9}}}.encode());
  EXPECT_EQ(receipt.get().position, Position{9});
  first.close();

  Socket second = greet_as(Incarnation{2}, Position{5});
  EXPECT_EQ(await(second, Local::kCheckLog), pack(kHistory, Position{9}));
}

TEST_F(PlayedAgent, IsSentNoRecordOfALevelThatItHasNotApplied) {
  Client client(config_, kHost);
  const auto submit = [&](std::string_view update, FeatureLevel needs) {
    const auto promise = std::make_shared<std::promise<Outcome>>();
    client.submit({.update = update, .needs = needs},
                  [promise](Receipt got) { promise->set_value(got.outcome); });
    return promise->get_future();
  };
  const auto next_update = [](Socket& socket) {
    const std::string requests = await(socket, Local::kRequests);
    std::string_view in = requests;
    const std::uint64_t number = RequestsHeader::take_from(in).first;
    send(socket, Local::kReceipts, Receipts{number, 1, {Outcome::kOk, Position{9}}}.encode());
    return std::string(Request::take_from(in).submission.update);
  };
  auto before_the_greeting = submit("new", FeatureLevel::k0_8);
  submit("old", FeatureLevel::k0_7);
  Socket socket = greet_as(Incarnation{1}, Position{5});
  EXPECT_EQ(next_update(socket), "old");
  EXPECT_EQ(before_the_greeting.get(), Outcome::kNeedsUpgrade);
  EXPECT_EQ(submit("new", FeatureLevel::k0_8).get(), Outcome::kNeedsUpgrade);
  EXPECT_NE(describe(Outcome::kNeedsUpgrade).find("`gracetree upgrade finish`"), std::string::npos);

  AgentState raised{Membership::State::joined, true, Incarnation{1}, kHistory, {.in_force = Position{20}}};
  raised.feature_level = FeatureLevel::k0_8;
  send(socket, Local::kState, raised.encode());
  ASSERT_TRUE(client.wait_in_force(Position{20}));
  auto allowed = submit("new", FeatureLevel::k0_8);
  EXPECT_EQ(next_update(socket), "new");
  EXPECT_EQ(allowed.get(), Outcome::kOk);
}

TEST_F(PlayedAgent, IsNotAskedToFenceASiteWithNoName) {
  Client client(config_, kHost);
  try {
    client.fence_site("");
    ADD_FAILURE() << "it was not refused";
  } catch (const Error& error) {
    EXPECT_STREQ(error.what(), "name the site to fence");
  }
}

}  // namespace
}  // namespace gracetree::cluster
