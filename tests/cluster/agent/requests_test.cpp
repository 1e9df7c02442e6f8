// A client's own limits, with the test playing its agent.
#include "cluster/client/requests.hpp"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace gracetree::cluster
