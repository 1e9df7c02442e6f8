// What a restarted host takes as proof that its earlier readers are gone.
#include "cluster/agent/fencing/evidence.hpp"

#include "cluster/support.hpp"
#include "gracetree/processor.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kId = "0123456789abcdef0123456789abcdef";

bool proves_gone(const Evidence& own, const Evidence& earlier) {
  return !own.doubt(earlier, [](const Domain&) { return "is not to be closed"; });
}

Evidence never_cloned(Evidence evidence) {
  evidence.never_cloned = true;
  return evidence;
}

TEST(ProofOfRestart, OnlyAMachinesOwnIdIdentifiesIt) {
  EXPECT_TRUE(identifies_machine(kId, IdSource::kMachine));
  EXPECT_FALSE(identifies_machine(kId, IdSource::kContainerImage));
  for (const auto* id : {"", "uninitialized", "00000000000000000000000000000000", "0123"})
    EXPECT_FALSE(identifies_machine(id, IdSource::kMachine)) << id;
}

TEST(ProofOfRestart, AnotherBootProvesARebootOnlyOnTheSameIdentifiedMachine) {
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7 board");
  EXPECT_TRUE(
      proves_gone(never_cloned(Evidence{"token/id", "second-boot", "00:01:8", "board", true}), earlier));
  EXPECT_FALSE(
      proves_gone(never_cloned(Evidence{"token/id", "second-boot", "00:01:8", "board", false}), earlier));
  EXPECT_FALSE(
      proves_gone(never_cloned(Evidence{"token/other", "second-boot", "00:01:8", "board", true}), earlier));
}

TEST(ProofOfRestart, AFirmwaresUuidProvesARebootOnlyOnTheOperatorsWord) {
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7 board");
  const Evidence own{"token/id", "second-boot", "00:01:8", "board", true};
  EXPECT_THAT(own.doubt(earlier, {}), testing::Optional(testing::HasSubstr("machines_are_never_cloned")));
  EXPECT_TRUE(proves_gone(never_cloned(own), earlier));
}

TEST(ProofOfRestart, ACloneOfTheDiskIsNoReboot) {
  const Evidence clone = never_cloned({"token/id", "second-boot", "00:01:8", "other-board", true});
  EXPECT_FALSE(proves_gone(clone, Evidence::parse("token/id first-boot 00:01:7 board")));
  const auto without_hardware = Evidence::parse("token/id first-boot 00:01:7");
  EXPECT_FALSE(proves_gone(clone, without_hardware));
  EXPECT_FALSE(
      proves_gone(never_cloned(Evidence{"token/id", "second-boot", "00:01:8", "", true}), without_hardware));
}

TEST(ProofOfRestart, ACardsAddressProvesARebootOnlyIfTheClusterIsOnOneMachine) {
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7 0a:00:00:00:00:09");
  Evidence own = never_cloned({"token/id", "second-boot", "00:01:8", "0a:00:00:00:00:09", true});
  EXPECT_FALSE(proves_gone(own, earlier));
  own.on_one_machine = true;
  EXPECT_TRUE(proves_gone(own, earlier));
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
  EXPECT_TRUE(proves_gone(own, Evidence::parse(own.machine + " " + own.boot + " " + own.segment)));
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
  EXPECT_FALSE(proves_gone(own, earlier));
  old.reset();
  EXPECT_TRUE(proves_gone(own, earlier));
}

TEST(ProofOfRestart, ADomainThatHasANameMustBeClosedWhateverThatNameIsNow) {
  const ScratchFolder place;
  const auto open = [&](const char* name) {
    return Domain::open(name, {.heap_bytes = 16 << 20, .directory = place.path()});
  };
  const auto domain = open("own");
  const auto own = Evidence::gather(domain, 1);
  auto earlier = Evidence::parse(Evidence::gather(open("old"), 1).text());
  fs::rename(place.path() / "gracetree.old", place.path() / "gracetree.renamed");
  EXPECT_FALSE(proves_gone(own, earlier));
  int closed = 0;
  const auto close = [&](const Domain&) {
    ++closed;
    return std::nullopt;
  };
  {
    const auto reader = open("renamed");
    EXPECT_THAT(own.doubt(earlier, close),
                testing::Optional(testing::HasSubstr("still has its domain renamed open")));
  }
  EXPECT_EQ(own.doubt(earlier, close), std::nullopt);
  EXPECT_EQ(closed, 2);
  earlier.mount = "00:00:0";
  EXPECT_THAT(own.doubt(earlier, close),
              testing::Optional(testing::HasSubstr("a mount that this agent does not see")));
}

/// An earlier domain in a folder that is then emptied, as /dev/shm is at a logout.
class RemovedDomain : public testing::Test {
 protected:
  static Domain open(const char* name, const ScratchFolder& folder) {
    return Domain::open(name, {.heap_bytes = 16 << 20, .directory = folder.path()});
  }
  /// As in a container into which only the file is mounted.
  [[nodiscard]] Domain open_from_elsewhere() const {
    fs::create_hard_link(place.path() / "gracetree.old", elsewhere.path() / "gracetree.old");
    return open("old", elsewhere);
  }
  [[nodiscard]] Evidence remove() const {
    auto earlier = Evidence::parse(Evidence::gather(*old, 1).text());
    for (const auto& name : list_directory(place.path())) fs::remove_all(place.path() / name);
    return earlier;
  }

  const ScratchFolder place;
  const ScratchFolder elsewhere;
  const Domain domain = open("own", place);
  const Evidence own = Evidence::gather(domain, 1);
  std::optional<Domain> old = open("old", place);
};

TEST_F(RemovedDomain, IsGoneAsSoonAsItsLastHandleIs) {
  std::optional<Domain> reader = open("old", place);
  const auto earlier = remove();
  old.reset();
  EXPECT_FALSE(proves_gone(own, earlier));
  reader.reset();
  EXPECT_TRUE(proves_gone(own, earlier));
}

TEST_F(RemovedDomain, RefusesAProcessorThatTheProofWouldMiss) {
  const Domain observer = open_from_elsewhere();
  const auto earlier = remove();
  EXPECT_THAT([&] { Processor(observer, "reader"); },
              testing::ThrowsMessage<gracetree::Error>(testing::HasSubstr("mount that directory")));
  old.reset();
  EXPECT_TRUE(proves_gone(own, earlier));
}

TEST_F(RemovedDomain, IsNeverProvedGoneIfSuchAProcessorCameBeforeTheAgent) {
  const Domain other = open_from_elsewhere();
  const Processor reader(other, "reader");
  const auto earlier = remove();
  old.reset();
  EXPECT_FALSE(proves_gone(own, earlier));
}

TEST_F(RemovedDomain, IsNotProvedGoneByAnotherDirectoryAtItsPath) {
  const auto earlier = remove();
  fs::remove(place.path());
  fs::create_directory(place.path());
  EXPECT_FALSE(proves_gone(own, earlier));
}

}  // namespace
}  // namespace gracetree::cluster
