// What a restarted host takes as proof that its earlier readers are gone.
#include "cluster/agent/evidence.hpp"

#include "cluster/support.hpp"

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
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7 board");
  EXPECT_TRUE((Evidence{"token/id", "second-boot", "00:01:8", "board", true}.proves_gone(earlier)));
  EXPECT_FALSE((Evidence{"token/id", "second-boot", "00:01:8", "board", false}.proves_gone(earlier)));
  EXPECT_FALSE((Evidence{"token/other", "second-boot", "00:01:8", "board", true}.proves_gone(earlier)));
}

TEST(ProofOfRestart, ACloneOfTheDiskIsNoReboot) {
  const Evidence clone{"token/id", "second-boot", "00:01:8", "other-board", true};
  EXPECT_FALSE(clone.proves_gone(Evidence::parse("token/id first-boot 00:01:7 board")));
  const auto without_hardware = Evidence::parse("token/id first-boot 00:01:7");
  EXPECT_FALSE(clone.proves_gone(without_hardware));
  EXPECT_FALSE((Evidence{"token/id", "second-boot", "00:01:8", "", true}.proves_gone(without_hardware)));
}

TEST(ProofOfRestart, TheHardwareIsKnownByItsFirmwareOrElseByARealNetworkCard) {
  const ScratchFolder sysfs;
  const auto write = [&](const fs::path& file, const std::string& text) {
    make_directory((sysfs.path() / file).parent_path());
    replace_file(sysfs.path() / file, text + "\n");
  };
  const auto add_card = [&](const std::string& name, const char* address, const char* assigned, bool real) {
    write("class/net/" + name + "/address", address);
    write("class/net/" + name + "/addr_assign_type", assigned);
    if (real) write("class/net/" + name + "/device", "");
  };
  EXPECT_EQ(hardware_identity(sysfs.path()), "");
  write("class/dmi/id/product_uuid", "00000000-0000-0000-0000-000000000000");
  write("class/net/bonding_masters", "");
  add_card("veth", "02:00:00:00:00:01", "0", false);
  add_card("configured", "02:00:00:00:00:02", "3", true);
  EXPECT_EQ(hardware_identity(sysfs.path()), "");
  add_card("eth0", "0a:00:00:00:00:09", "0", true);
  EXPECT_EQ(hardware_identity(sysfs.path()), "0a:00:00:00:00:09");
  write("class/dmi/id/product_uuid", "4c4c4544-0042");
  EXPECT_EQ(hardware_identity(sysfs.path()), "4c4c4544-0042");
}

TEST(ProofOfRestart, AnEarlierSegmentWithOurOwnDeviceAndInodeIsGone) {
  const auto name = std::to_string(random_id());
  const auto domain = Domain::open(name, {.heap_bytes = 16 << 20});
  Domain::remove(name);
  const auto own = Evidence::gather(domain, 1);
  EXPECT_TRUE(own.proves_gone(Evidence::parse(own.machine + " " + own.boot + " " + own.segment)));
}

TEST(ProofOfRestart, ADomainIsKnownByItsIdWhateverFileHasItsNumbersNow) {
  const auto open = [] {
    const auto name = std::to_string(random_id());
    auto domain = Domain::open(name, {.heap_bytes = 16 << 20});
    Domain::remove(name);
    return domain;
  };
  const auto domain = open();
  const auto neighbour = open();
  std::optional<Domain> old = open();
  const auto own = Evidence::gather(domain, 1);
  auto earlier = Evidence::parse(Evidence::gather(*old, 1).text());
  earlier.segment = Evidence::gather(neighbour, 1).segment;
  EXPECT_FALSE(own.proves_gone(earlier));
  old.reset();
  EXPECT_TRUE(own.proves_gone(earlier));
}

}  // namespace
}  // namespace gracetree::cluster
