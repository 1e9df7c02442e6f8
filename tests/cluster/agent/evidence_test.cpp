// What a restarted host takes as proof that its earlier readers are gone.
#include "cluster/agent/fencing/evidence.hpp"

#include <fmt/format.h>

#include "cluster/agent/fencing/lock_list.hpp"
#include "cluster/support.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kId = "0123456789abcdef0123456789abcdef";

bool proves_gone(const Evidence& own, const Evidence& earlier) {
  return !own.doubt(earlier, [](const Domain&) { return "is not to be closed"; });
}

TEST(ProofOfRestart, OnlyAMachinesOwnIdIdentifiesIt) {
  EXPECT_TRUE(identifies_machine(kId, IdSource::kMachine));
  EXPECT_FALSE(identifies_machine(kId, IdSource::kContainerImage));
  for (const auto* id : {"", "uninitialized", "00000000000000000000000000000000", "0123"})
    EXPECT_FALSE(identifies_machine(id, IdSource::kMachine)) << id;
}

TEST(ProofOfRestart, AnotherBootProvesARebootOnlyOnTheSameIdentifiedMachine) {
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7 board");
  EXPECT_TRUE(proves_gone(Evidence{"token/id", "second-boot", "00:01:8", "board", true}, earlier));
  EXPECT_FALSE(proves_gone(Evidence{"token/id", "second-boot", "00:01:8", "board", false}, earlier));
  EXPECT_FALSE(proves_gone(Evidence{"token/other", "second-boot", "00:01:8", "board", true}, earlier));
}

TEST(ProofOfRestart, ACloneOfTheDiskIsNoReboot) {
  const Evidence clone{"token/id", "second-boot", "00:01:8", "other-board", true};
  EXPECT_FALSE(proves_gone(clone, Evidence::parse("token/id first-boot 00:01:7 board")));
  const auto without_hardware = Evidence::parse("token/id first-boot 00:01:7");
  EXPECT_FALSE(proves_gone(clone, without_hardware));
  EXPECT_FALSE(proves_gone(Evidence{"token/id", "second-boot", "00:01:8", "", true}, without_hardware));
}

TEST(ProofOfRestart, ACardsAddressProvesARebootOnlyIfTheClusterIsOnOneMachine) {
  const auto earlier = Evidence::parse("token/id first-boot 00:01:7 0a:00:00:00:00:09");
  Evidence own{"token/id", "second-boot", "00:01:8", "0a:00:00:00:00:09", true};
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
  const std::stop_source stop;
  stop.request_stop();
  EXPECT_EQ(own.doubt(earlier, {}, stop.get_token()), "the agent is stopping");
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

/// As the kernel serves /proc/locks: each read goes on at a count of entries. `meddle` runs before each.
class LockList {
 public:
  explicit LockList(std::size_t others) {
    locks.emplace_back("own");
    for (std::size_t i = 0; i < others; ++i) locks.push_back("other" + std::to_string(i));
  }

  bool lacks(const std::string& sought) {
    return is_unlocked(
        sought, "own",
        [this] {
          return [this, index = std::size_t{0}, page = std::size_t{4096},
                  buffer = std::string()](std::size_t bytes) mutable {
            if (meddle) meddle();
            for (std::size_t filled = 0; buffer.size() < bytes && index < locks.size(); ++index) {
              const std::string entry = entry_at(index);
              while (filled == 0 && entry.size() >= page) page *= 2;
              if ((filled += entry.size()) >= page) break;
              buffer += entry;
            }
            std::string given = buffer.substr(0, bytes);
            buffer.erase(0, bytes);
            return given;
          };
        },
        0ms);
  }

  [[nodiscard]] std::string entry_at(std::size_t index) const {
    std::string entry = fmt::format("{}: OFDLCK ADVISORY  READ -1 00:1a:7 {} EOF\n", index + 1, locks[index]);
    for (std::size_t i = 0; locks[index] == "wanted" && i < waiters; ++i)
      entry +=
          fmt::format("{}: {:{}}-> FLOCK  ADVISORY  WRITE {} 00:1a:9 0 EOF\n", index + 1, "", i, 1000 + i);
    return entry;
  }

  std::size_t waiters = 0;  ///< For the lock "wanted".
  std::vector<std::string> locks;
  std::function<void()> meddle;
};

TEST(ProofOfRestart, ALockIsFoundWhereverItStandsInTheList) {
  for (std::size_t others = 0; others < 200; ++others) {
    LockList list(others);
    EXPECT_TRUE(list.lacks("sought")) << others;
    list.locks.emplace_back("sought");
    EXPECT_FALSE(list.lacks("sought")) << others;
  }
  LockList list(200);
  for (std::size_t i = 0; i < 200; ++i) EXPECT_FALSE(list.lacks("other" + std::to_string(i))) << i;
}

TEST(ProofOfRestart, AShiftingListThatLacksTheOwnLockIsSoonGivenUp) {
  const auto reads_with_first = [](const char* first) {
    LockList list(400);
    list.locks.front() = first;
    int reads = 0;
    list.meddle = [&] { list.locks.insert(list.locks.begin(), "new" + std::to_string(++reads)); };
    EXPECT_FALSE(list.lacks("sought"));
    return reads;
  };
  EXPECT_LT(8 * reads_with_first("another"), reads_with_first("own"));
}

TEST(ProofOfRestart, ALockWithManyWaitersNeitherBarsTheProofNorHidesTheNext) {
  for (const std::size_t waiters : {3, 8, 12, 20, 32, 48, 64, 200}) {
    for (std::ptrdiff_t place = 0; place <= 121; place += 11) {
      LockList list(120);
      list.waiters = waiters;
      list.locks.insert(list.locks.begin() + place, "wanted");
      EXPECT_TRUE(list.lacks("sought")) << waiters << " at " << place;
      list.locks.insert(list.locks.begin() + place + 1, "sought");
      EXPECT_FALSE(list.lacks("sought")) << waiters << " at " << place;
    }
  }
}

TEST(ProofOfRestart, LocksThatComeAndGoHideNoOther) {
  LockList list(500);
  list.locks.emplace_back("sought");
  const auto crowded = list.locks;
  for (unsigned period = 2; period < 20; ++period) {
    list.meddle = [&, reads = 0U]() mutable {
      list.locks = ++reads % period == 0 ? std::vector<std::string>{"own", "sought"} : crowded;
    };
    EXPECT_FALSE(list.lacks("sought")) << period;
  }
}

TEST(ProofOfRestart, AFewLocksThatComeAndGoDoNotPutTheProofOff) {
  LockList list(500);
  list.meddle = [&, reads = 0U]() mutable {
    if (++reads % 2 == 0) {
      list.locks.erase(list.locks.begin() + 1);
    } else {
      list.locks.insert(list.locks.begin() + 1, "brief");
    }
  };
  EXPECT_TRUE(list.lacks("sought"));
}

}  // namespace
}  // namespace gracetree::cluster
