// A client's own limits, with the test playing its agent.
#include "cluster/client/requests.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <asio/local/connect_pair.hpp>

#include "cluster/client/waiters.hpp"

namespace gracetree::cluster {
namespace {

TEST(ClientWindow, CallsOfSynchronizeUseNoneOfIt) {
  const ClientOptions options;
  ClientRequests requests(options);
  int refused = 0;
  const auto add = [&](Request::Kind kind, int count) {
    for (; count > 0; --count)
      std::ignore = requests.add({kind}, [&](Receipt receipt) { refused += receipt ? 0 : 1; });
    requests.collect();
  };
  add(Request::Kind::kSubmit, 11);
  requests.settle({.request = 11, .count = 1, .first = {Outcome::kBusy}, .overload = true});
  requests.settle({.request = 1, .count = 10, .first = {Outcome::kOk, Position{1}}});
  refused = 0;
  add(Request::Kind::kExpedite, 100);
  requests.settle({.request = 12, .count = 50, .first = {Outcome::kOk, Position{11}}});
  // The agent left ten, and each that was accepted has added half a place.
  add(Request::Kind::kSubmit, 15);
  EXPECT_EQ(refused, 0);
  add(Request::Kind::kSubmit, 1);
  EXPECT_EQ(refused, 1);
}

TEST(ClientWaiters, LeaveByPositionAndThenInTheOrderOfArrival) {
  Waiters waiters;
  std::vector<int> order;
  for (int arrival = 0; const std::uint64_t position : {5, 9, 2, 5, 7, 9, 2})
    waiters.add(Position{position}, [&order, number = arrival++](Receipt) { order.push_back(number); });
  while (!waiters.empty()) waiters.take_lowest().done({});
  EXPECT_EQ(order, (std::vector{2, 6, 0, 3, 4, 1, 5}));
}

class LoneRequest : public testing::Test {
 protected:
  using Sent = std::vector<std::pair<std::uint64_t, bool>>;

  LoneRequest() {
    asio::local::stream_protocol::socket own(io_);
    asio::local::connect_pair(own, agent_);
    route_.connection = std::make_shared<Connection>(std::move(own), std::nullopt, kMaxFrameBytes);
    requests_.send(route_);
  }

  /// Returns whether the client's thread has to be woken.
  bool add(std::string_view update = "update") {
    return requests_.add({Request::Kind::kSubmit, {update}},
                         [this](Receipt receipt) { outcomes_.push_back(receipt.outcome); });
  }
  void collect_and_send() {
    requests_.collect();
    requests_.send(route_);
  }
  /// Each new frame's first request, and whether it is resent.
  Sent sent() {
    std::string bytes(agent_.available(), '\0');
    agent_.read_some(asio::buffer(bytes));
    Sent headers;
    for (std::string_view rest = bytes; auto frame = take_frame(rest, kMaxFrameBytes);) {
      const auto header = RequestsHeader::take_from(frame->body);
      headers.emplace_back(header.first, header.resent);
    }
    return headers;
  }

  asio::io_context io_;
  asio::local::stream_protocol::socket agent_{io_};
  const ClientOptions options_;
  ClientRequests requests_{options_};
  ClientRequests::Route route_;
  std::vector<Outcome> outcomes_;
};

TEST_F(LoneRequest, IsWrittenOnceByItsCallerAndTheNextFollowsIt) {
  EXPECT_FALSE(add());
  EXPECT_TRUE(add());
  EXPECT_EQ(sent(), (Sent{{1, false}}));
  collect_and_send();
  EXPECT_EQ(sent(), (Sent{{2, false}}));
  requests_.settle({.request = 1, .count = 2, .first = {Outcome::kOk, Position{1}}});
  EXPECT_FALSE(add());
  requests_.settle({.request = 3, .count = 1, .first = {Outcome::kRejected, Position{4}}});
  EXPECT_EQ(outcomes_, (std::vector{Outcome::kOk, Outcome::kOk, Outcome::kRejected}));
}

TEST_F(LoneRequest, IsResentToTheNextAgent) {
  add();
  requests_.rewind();
  requests_.send(route_);
  EXPECT_EQ(sent(), (Sent{{1, false}, {1, true}}));
}

TEST_F(LoneRequest, IsUnknownAtItsTimeoutOnlyIfItWasWritten) {
  add();
  requests_.give_up(ClientRequests::Clock::time_point::max(), Outcome::kNoQuorum);
  agent_.close();
  EXPECT_TRUE(add());
  requests_.collect();
  requests_.give_up(ClientRequests::Clock::time_point::max(), Outcome::kNoQuorum);
  EXPECT_EQ(outcomes_, (std::vector{Outcome::kUnknown, Outcome::kNoQuorum}));
}

TEST_F(LoneRequest, DoesNotOvertakeOnesThatTimedOutInTheQueue) {
  while (!route_.connection->is_backed_up()) {
    add(std::string(100'000, 'x'));
    collect_and_send();
  }
  requests_.give_up(ClientRequests::Clock::time_point::max(), Outcome::kNoQuorum);
  sent();
  EXPECT_TRUE(add());
  EXPECT_EQ(agent_.available(), 0U);
}

TEST_F(LoneRequest, OfAForkedChildIsNotWritten) {
  const pid_t child = ::fork();
  if (child == 0) {
    add();
    ::_exit(0);
  }
  ASSERT_EQ(::waitpid(child, nullptr, 0), child);
  EXPECT_EQ(sent(), Sent{});
}

}  // namespace
}  // namespace gracetree::cluster
