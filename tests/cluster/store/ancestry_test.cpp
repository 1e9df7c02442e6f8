#include "cluster/store/etcd/ancestry.hpp"

#include <gtest/gtest.h>

#include <random>

#include "cluster/io/bytes.hpp"

namespace gracetree::cluster::etcd {
namespace {

/// The disk after one more cold restart, and ten writes.
PeerState restarted(const PeerState& disk, std::uint64_t name, std::int64_t wall_ms = 0) {
  const Generation generation = next(generation_of(disk.end));
  return {.end = {first_term(generation) + 1, disk.end.index + 10},
          .generation = generation,
          .ancestry = extended(disk.ancestry, {generation, name, disk.end, wall_ms})};
}

class EtcdAncestry : public testing::Test {
 protected:
  const PeerState monday_ = restarted({}, 1, 100);
  const PeerState wednesday_ = restarted(restarted(monday_, 2, 200), 3, 300);
  const PeerState restored_ = restarted(monday_, 4, 400);
};

TEST_F(EtcdAncestry, TheMostAdvancedDiskOfOneHistoryWinsWhateverTheClock) {
  EXPECT_EQ(choose_disk({monday_, {}, restarted(monday_, 5, -100)}), 2);
  EXPECT_EQ(choose_disk({monday_, wednesday_, monday_}), 1);
}

TEST_F(EtcdAncestry, TwoDisksOutvoteABackupOfALongerHistory) {
  EXPECT_EQ(choose_disk({wednesday_, restored_, restored_}), 1);
  PeerState yet_to_join = monday_;
  yet_to_join.outdated = true;
  yet_to_join.agreed = restored_.ancestry;
  EXPECT_EQ(choose_disk({wednesday_, yet_to_join, restored_}), 2);
}

TEST_F(EtcdAncestry, ADiskThatHasProposedARivalRestartStillTakesItsSide) {
  PeerState left_out = restored_;
  left_out.outdated = true;
  left_out.agreed = restarted(restored_, 5, 500).ancestry;
  EXPECT_EQ(choose_disk({wednesday_, left_out, restarted(restored_, 6, 500)}), 2);
}

TEST_F(EtcdAncestry, ARestartThatLeavesOutALoneVoterIsNoFork) {
  PeerState agreed = monday_;
  agreed.outdated = true;
  agreed.agreed = restored_.ancestry;
  const Generation later = next(restored_.generation);
  const PeerState in_use{
      .end = {first_term(later) + 1, monday_.end.index + 1},
      .ancestry = extended(extended(monday_.ancestry, passed_over({agreed, agreed}, 0).at(0)),
                           {later, 5, monday_.end, 400})};
  EXPECT_EQ(choose_disk({restored_, agreed, in_use}), 2);
  EXPECT_TRUE(supersedes(in_use.ancestry, {.end = monday_.end, .ancestry = monday_.ancestry}));
  EXPECT_FALSE(supersedes(in_use.ancestry, {.end = restored_.end, .ancestry = restored_.ancestry}));
}

TEST_F(EtcdAncestry, ADiskRemembersARestartThatARivalHasDisplaced) {
  const DiskSummary disk{.end = monday_.end, .ancestry = monday_.ancestry, .agreed = restored_.ancestry};
  EXPECT_TRUE(displaced_by(restarted(restored_, 5).ancestry, disk).empty());
  PeerState agreed = monday_;
  agreed.displaced = displaced_by(wednesday_.ancestry, disk);
  EXPECT_EQ(passed_over({monday_, agreed}, 0), Ancestry{restored_.ancestry.back()});
}

TEST_F(EtcdAncestry, MembersThatPickedUpTheTermsOfARestartWithoutThemGiveWay) {
  const PeerState in_use = restarted(monday_, 5);
  const LogEnd end{in_use.end.term + 1, 1};
  const PeerState left_out{.end = end, .ancestry = ancestry_at(monday_.ancestry, end)};
  EXPECT_EQ(choose_disk({left_out, left_out, in_use}), std::nullopt);
  EXPECT_EQ(choose_disk({left_out, in_use, in_use}), 1);
  EXPECT_FALSE(ignores(in_use.ancestry, {.end = end, .ancestry = left_out.ancestry}));
}

TEST_F(EtcdAncestry, AnyOtherForkIsLeftToTheOperator) {
  EXPECT_EQ(choose_disk({wednesday_, restored_, {}}), std::nullopt);
  EXPECT_EQ(choose_disk({wednesday_, restored_, monday_}), std::nullopt);
  EXPECT_EQ(choose_disk({wednesday_, restored_, wednesday_}), std::nullopt);
  EXPECT_EQ(choose_disk({wednesday_, restored_, restarted(monday_, 5, 500)}), std::nullopt);
}

TEST_F(EtcdAncestry, ABackupOfAnEarlierReleaseHasForkedIfItIsPastTheUpgrade) {
  const auto unnamed = [](std::uint32_t generation) {
    const LogEnd end{first_term(Generation{generation}) + 1, 10};
    return PeerState{.end = end, .ancestry = ancestry_at({}, end)};
  };
  const PeerState upgraded = restarted(unnamed(50), 1, 100);
  EXPECT_EQ(choose_disk({unnamed(40), unnamed(50), unnamed(40)}), 1);
  EXPECT_EQ(choose_disk({unnamed(40), upgraded, {}}), 1);
  EXPECT_EQ(choose_disk({unnamed(60), upgraded, upgraded}), 1);
}

TEST_F(EtcdAncestry, AFolderIsSupersededOnlyUpToWhereTheNextGenerationBegan) {
  DiskSummary disk{.end = monday_.end, .ancestry = monday_.ancestry};
  EXPECT_TRUE(supersedes(wednesday_.ancestry, disk));
  ++disk.end.index;
  EXPECT_TRUE(supersedes(monday_.ancestry, disk));
  EXPECT_FALSE(supersedes(wednesday_.ancestry, disk));
  EXPECT_FALSE(supersedes(wednesday_.ancestry, {.end = restored_.end, .ancestry = restored_.ancestry}));
}

TEST_F(EtcdAncestry, ALogThatWasBegunOnEmptyDisksIgnoresAWholeOne) {
  const DiskSummary disk{.end = wednesday_.end, .ancestry = wednesday_.ancestry};
  EXPECT_TRUE(ignores(restarted({}, 9).ancestry, disk));
  EXPECT_FALSE(ignores(restored_.ancestry, disk));
  EXPECT_FALSE(ignores(restored_.ancestry, {}));
}

TEST_F(EtcdAncestry, NoDamageGivesAnotherList) {
  const std::string sound = encode_ancestry(wednesday_.ancestry);
  std::string_view in = sound;
  EXPECT_EQ(take_ancestry(in), wednesday_.ancestry);
  std::mt19937 random(static_cast<unsigned>(sound.size()));
  for (int round = 0; round < 5000; ++round) {
    std::string damaged = sound;
    for (auto left = random() % 4; left > 0; --left)
      damaged[random() % sound.size()] = static_cast<char>(random());
    if (damaged == sound) damaged.resize(random() % sound.size());
    in = damaged;
    EXPECT_THROW(take_ancestry(in), Malformed);
  }
}

}  // namespace
}  // namespace gracetree::cluster::etcd
