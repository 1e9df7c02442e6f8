// Which hosts the root may have powered off.
#include "cluster/agent/fencing/fence_policy.hpp"

#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Fencing : public testing::Test {
 protected:
  Fencing() {
    status_.is_root = true;
    for (std::uint64_t i = 0; i < 4; ++i) {
      status_.members.push_back({.identity = {.name = "host" + std::to_string(i), .incarnation = {i + 1}}});
    }
  }

  void silence(std::size_t host) { status_.members.at(host).silent_for = 1h; }

  void reboot(std::size_t host, const std::string& evidence = "token/id second-boot 00:01:8 board") {
    status_.members.at(host).identity.evidence = "token/id first-boot 00:01:7 board";
    silence(host);
    status_.members.push_back({.identity = {.name = "host" + std::to_string(host),
                                            .incarnation = {100 + host},
                                            .evidence = evidence},
                               .joined_at = {9}});
  }

  /// Returns the hosts that were due at any tick.
  std::set<std::string> watch(protocol::Duration time) {
    std::set<std::string> due;
    for (const auto end = now_ + time; now_ < end; now_ += 100ms) {
      for (const auto* host : policy_.observe(status_, now_)) due.insert(host->name);
    }
    return due;
  }

  FencePolicy policy_{4s, {"host0", "host1", "host2", "host3"}};
  protocol::ClusterStatus status_;
  protocol::Time now_{1h};
};

TEST_F(Fencing, TimeInWhichTheRootWasFrozenIsNoSilence) {
  silence(1);
  EXPECT_THAT(watch(3s), IsEmpty());
  now_ += 1min;
  EXPECT_THAT(watch(3s), IsEmpty());
  EXPECT_THAT(watch(2s), ElementsAre("host1"));
}

TEST_F(Fencing, ARootThatTheStoreHasNotConfirmedFencesNobody) {
  silence(1);
  status_.confirmed_ago = 1100ms;
  EXPECT_THAT(watch(1min), IsEmpty());
  status_.confirmed_ago = 100ms;
  EXPECT_THAT(watch(3s), IsEmpty());
  EXPECT_THAT(watch(2s), ElementsAre("host1"));
}

TEST_F(Fencing, MostOfTheFleetIsNeverFencedAtOnceOrInTurn) {
  for (const std::size_t host : {1, 2, 3}) silence(host);
  EXPECT_THAT(watch(1min), IsEmpty());
  status_.members[1].silent_for.reset();
  EXPECT_THAT(watch(3s), IsEmpty());
  EXPECT_THAT(watch(2s), ElementsAre("host2", "host3"));

  status_.powered_off = {"host2", "host3"};
  status_.members.resize(2);
  silence(1);
  EXPECT_THAT(watch(1min), IsEmpty());
  status_.powered_off = {"unlisted2", "unlisted3"};
  EXPECT_THAT(watch(5s), ElementsAre("host1"));
}

TEST_F(Fencing, ASharedNameIsChosenOnlyIfItsMachineSeemsToHaveRebooted) {
  reboot(1);
  reboot(2, "token/id second-boot 00:01:8 other-board");
  reboot(3);
  status_.members[3].cloned = true;
  EXPECT_THAT(watch(1min), ElementsAre("host1"));
}

TEST_F(Fencing, AHostThatFallsSilentAgainIsChosenUnlessItIsKnownForAClone) {
  reboot(1);
  reboot(2);
  silence(4);
  silence(5);
  status_.members[2].cloned = true;
  EXPECT_THAT(watch(1min), ElementsAre("host1"));
}

TEST_F(Fencing, AnEarlierIncarnationThatAnswersIsNoReturn) {
  reboot(1);
  silence(4);
  status_.members[1].silent_for.reset();
  EXPECT_THAT(watch(1min), IsEmpty());
}

TEST_F(Fencing, AMachineIsReplacedOnceAnotherThatIsNoCloneHasItsName) {
  reboot(1, "other-token/other-id second-boot 00:01:8 other-board");
  reboot(2, "other-token/id first-boot 00:02:8 board");  // A new container on the same machine.
  reboot(3);
  status_.members.back().identity.location = "elsewhere";
  EXPECT_THAT(watch(3s), IsEmpty());
  EXPECT_THAT(policy_.replaced(), IsEmpty());
  EXPECT_THAT(watch(2s), IsEmpty());
  EXPECT_THAT(policy_.replaced(), ElementsAre(protocol::Incarnation{2}, protocol::Incarnation{3}));

  status_.members[1].cloned = true;
  status_.members[2].silent_for.reset();
  silence(5);
  watch(1min);
  EXPECT_THAT(policy_.replaced(), IsEmpty());
}

TEST_F(Fencing, AFleetThatHasRebootedIsNotPoweredOff) {
  for (const std::size_t host : {1, 2, 3}) reboot(host);
  EXPECT_THAT(watch(1min), IsEmpty());
}

TEST_F(Fencing, NobodyIsPoweredOffWhileTheLogIsLost) {
  silence(1);
  status_.lost_copies = {{"host2", {3}}};
  EXPECT_THAT(watch(1min), IsEmpty());
  status_.lost_copies.clear();
  EXPECT_THAT(watch(3s), IsEmpty());
  EXPECT_THAT(watch(2s), ElementsAre("host1"));
}

}  // namespace
}  // namespace gracetree::cluster
