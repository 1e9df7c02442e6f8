// What a restarted host takes as proof that its earlier readers are gone.
#include "cluster/agent/evidence.hpp"

#include <gtest/gtest.h>

namespace gracetree::cluster {
namespace {

constexpr std::string_view kId = "0123456789abcdef0123456789abcdef";

TEST(ProofOfRestart, OnlyAMachinesOwnIdIdentifiesIt) {
  EXPECT_TRUE(identifies_machine(kId, IdSource::kMachine));
  EXPECT_FALSE(identifies_machine(kId, IdSource::kContainerImage));
  for (const auto* id : {"", "uninitialized", "00000000000000000000000000000000", "0123"})
    EXPECT_FALSE(identifies_machine(id, IdSource::kMachine)) << id;
}

TEST(ProofOfRestart, AnotherBootProvesARebootOnlyOnTheSameIdentifiedMachine) {
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7");
  EXPECT_TRUE((Evidence{"token/id", "second-boot", "00:01:8", true}.proves_gone(earlier)));
  EXPECT_FALSE((Evidence{"token/id", "second-boot", "00:01:8", false}.proves_gone(earlier)));
  EXPECT_FALSE((Evidence{"token/other", "second-boot", "00:01:8", true}.proves_gone(earlier)));
}

}  // namespace
}  // namespace gracetree::cluster
