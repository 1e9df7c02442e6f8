// Random frames, from a member that has greeted properly and from a local client, against running agents.
#include <random>
#include <set>

#include "cluster/client/session.hpp"
#include "cluster/io/transport.hpp"
#include "cluster/rig.hpp"

namespace gracetree::cluster {
namespace {

constexpr int kRounds = 600;

/// Mostly small bytes, so that types and lengths are often valid.
std::string noise(std::mt19937& random) {
  std::string bytes(random() % 48, '\0');
  for (auto& byte : bytes) byte = static_cast<char>(random() % 4 == 0 ? random() : random() % 6);
  return bytes;
}

void expect_service(Rig& rig) {
  Client client(rig.config, rig.host(0), {.timeout = 60s});
  EXPECT_TRUE(client.wait_in_force(client.submit({.update = "after"}).position, 60s));
  EXPECT_EQ(rig[rig.host(0)].replica->updates().back(), "after");
  for (MemberIndex member = 0; member <= rig.host(0); ++member) EXPECT_FALSE(rig[member].failed);
}

TEST(ClusterNoise, FromAMemberHarmsNothing) {
  Rig rig(2);
  for (MemberIndex member = 0; member <= rig.host(0); ++member) rig.start(member);
  ASSERT_TRUE(rig.joins(rig.host(0)));
  std::mt19937 random(5);
  spdlog::logger log("noise");
  for (int round = 0; round < kRounds; ++round) {
    asio::io_context io;
    std::set<MemberIndex> linked;
    Transport transport(io, rig.config, rig.host(1), log,
                        {.receive = [&](MemberIndex from, const Frame&) { linked.insert(from); },
                         .unreachable = [](MemberIndex) {}});
    // The noise must come after the handshakes. A request for no service is answered at once.
    ASSERT_TRUE(eventually([&] {
      for (MemberIndex target = 0; target <= rig.host(0); ++target)
        transport.send(target, Channel::kRequest, pack(random_id(), std::uint8_t{255}));
      while (linked.size() <= rig.host(0) && io.run_one_for(20ms) > 0) {
      }
      return linked.size() > rig.host(0);
    }));
    for (MemberIndex target = 0; target <= rig.host(0); ++target) {
      for (int frame = 0; frame < 4; ++frame)
        transport.send(target, static_cast<Channel>(1 + random() % 3), noise(random));
    }
    io.run_for(2ms);
  }
  EXPECT_TRUE(eventually([&] { return rig[rig.root()].agent->status().traffic.refused_peers > 0; }));
  expect_service(rig);
}

TEST(ClusterNoise, FromAClientHarmsNothing) {
  Rig rig(1, 1);
  rig.start_all();
  std::mt19937 random(6);
  int dropped = 0;
  for (int round = 0; round < kRounds; ++round) {
    asio::io_context io;
    const auto connection = std::make_shared<Connection>(
        connect_to_agent(io, rig.config.directory_of(round % 2)).value(), std::nullopt, kMaxFrameBytes);
    connection->start(
        {.frame = [](Connection&, Frame) {}, .closed = [&](Connection&, const std::string&) { ++dropped; }});
    connection->send(static_cast<std::uint8_t>(Local::kHello),
                     pack(kLocalWireVersion, random_id(), std::int64_t{round % 3}));
    for (const auto* call :
         {"[]", R"({"verb":1})", R"({"verb":"fence","incarnation":"x"})", R"({"verb":"\u0000"})"}) {
      connection->send(static_cast<std::uint8_t>(Local::kCall), pack(random_id()), call);
    }
    for (int frame = 0; frame < 4; ++frame)
      connection->send(static_cast<std::uint8_t>(random() % 5), noise(random));
    io.run_for(2ms);
  }
  EXPECT_GT(dropped, 0);
  expect_service(rig);
}

}  // namespace
}  // namespace gracetree::cluster
