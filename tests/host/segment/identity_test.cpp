// A domain's id and owner, and copies of its file.
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;
using ::testing::ThrowsMessage;

class Identity : public DomainTest {
 protected:
  Domain open_small(const char* name) const {
    return Domain::open(name, {.heap_bytes = 4 << 20,
                               .retired_limit = 1 << 20,
                               .max_processors = 4,
                               .directory = directory_,
                               .log_reports = false});
  }
  void run(const std::string& command) const {
    const std::string line = "cd " + directory_.string() + " && " + command;
    ASSERT_EQ(std::system(line.c_str()), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
  }
  void copy() const { run("cp --sparse=always -p gracetree.original gracetree.copy"); }
  void vouch(const char* name) const { Domain::vouch(name, Origin::copy, {.directory = directory_}); }
  void write_back(const std::string& conversions) const {
    run("dd if=gracetree.copy of=gracetree.original bs=1M status=none conv=" + conversions);
  }
  Domain observe() const {
    return Domain::open("original", {.directory = directory_, .create = false, .housekeeping = false});
  }
  void expect_refused(const char* name, const char* words) const {
    EXPECT_THAT([&] { open_small(name); }, ThrowsMessage<Error>(HasSubstr(words)));
  }
};

TEST_F(Identity, LastsAsLongAsTheFile) {
  const DomainId first = open_small("original").id();
  EXPECT_NE(first, DomainId{});
  EXPECT_EQ(to_string(first).size(), 32);
  EXPECT_EQ(open_small("original").id(), first);
  std::filesystem::rename(directory_ / "gracetree.original", directory_ / "gracetree.renamed");
  EXPECT_EQ(open_small("renamed").id(), first);
  EXPECT_NE(open_small("original").id(), first);
}

TEST_F(Identity, TheOwnerChangesOnlyFromWhatWasExpected) {
  const Domain domain = open_small("original");
  EXPECT_EQ(domain.owner(), std::nullopt);
  ASSERT_TRUE(domain.set_owner(std::nullopt, {"cluster", "", "history", "host0"}));
  EXPECT_FALSE(domain.set_owner(std::nullopt, {"other"}));
  const Owner first{"cluster", "", "history", "host0", domain.id()};
  EXPECT_EQ(open_small("original").owner(), first);
  EXPECT_THROW(domain.set_owner(first, {std::string(64, 'x')}), Error);
  for (int i = 0; i < 10'000; ++i) ASSERT_TRUE(domain.set_owner(first, first));
  EXPECT_TRUE(domain.set_owner(first, {"next"}));
  EXPECT_FALSE(domain.set_owner(first, {"last"}));
}

TEST_F(Identity, ACopyHasClearedLocksInThePlaceOfTheOriginals) {
  const auto name_in = [](const Domain& domain) { return "classifier.locks." + to_string(domain.id()); };
  std::ptrdiff_t place = 0;
  {
    const Domain original = open_small("original");
    for (const std::string& name : {std::string("above"), name_in(original), std::string("below")})
      std::ranges::fill(original.region(name, 64 << 10), std::byte{1});
    place = original.find_region(name_in(original)).data() - original.base();
  }
  copy();
  vouch("copy");
  const Domain domain = open_small("copy");
  EXPECT_TRUE(domain.find_region(name_in(domain)).empty());
  const std::span<std::byte> locks = domain.region(name_in(domain), 64 << 10);
  EXPECT_EQ(locks.data() - domain.base(), place);
  EXPECT_EQ(std::ranges::count(locks, std::byte{1}), 0);
  for (const char* name : {"above", "below"})
    EXPECT_EQ(std::ranges::count(domain.find_region(name), std::byte{1}), 64 << 10);
}

TEST_F(Identity, ACopyAtRestNeedsTheOperatorsWordAndKeepsItsData) {
  DomainId original;
  {
    const Domain domain = open_small("original");
    original = domain.id();
    domain.set_owner(std::nullopt, {"cluster"});
    Processor self(domain, "self");
    ASSERT_EQ(self.replace(domain.root("slot"), self.make<int>(7)), Status::ok);
  }
  copy();
  expect_refused("copy", "is a copy");
  vouch("copy");
  const Domain domain = open_small("copy");
  EXPECT_NE(domain.id(), original);
  EXPECT_EQ(open_small("copy").id(), domain.id());
  EXPECT_EQ(domain.owner().value_or(Owner{}).domain, original);
  EXPECT_EQ(*domain.get<int>(domain.root("slot").load()), 7);
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
}

TEST_F(Identity, ACopyOfADomainInUseIsRefused) {
  const Domain domain = open_small("original");
  Actor reader(domain, "reader");
  reader.lock();
  copy();
  reader.unlock();
  EXPECT_THAT([&] { open_small("copy"); }, ThrowsMessage<Error>(HasSubstr("is a copy")));
  EXPECT_TRUE(Domain::remove_if_abandoned("copy", directory_));
}

TEST_F(Identity, ATornCopyIsRefusedEachTimeHoweverItIsPutBack) {
  for (const char* restore :
       {"cp -a gracetree.copy gracetree.original", "cat gracetree.copy >gracetree.original",
        "dd if=gracetree.copy of=gracetree.original bs=1M status=none"}) {
    SCOPED_TRACE(restore);
    {
      const Domain domain = open_small("original");
      copy();
    }
    run(restore);
    for (int i = 0; i < 20; ++i)
      EXPECT_THAT([&] { open_small("original"); }, ThrowsMessage<Error>(HasSubstr("is a copy")));
    EXPECT_TRUE(Domain::remove("original", directory_));
  }
}

// No count moves here, so only the kernel's mark tells.
TEST_F(Identity, ACopyOfAWriterThatWasThenKilledIsRefusedThoughTheLengthIsKept) {
  open_small("original");
  for (int later_deaths = 70; later_deaths >= 0; --later_deaths) {
    Child writer([&](const auto& ready) {
      const Domain domain = Domain::open("original", {.directory = directory_, .housekeeping = false});
      const Processor self(domain, "killed");
      ready();
      Child::sleep_forever();
    });
    if (later_deaths == 0) copy();
    writer.kill();
  }
  run("dd if=gracetree.copy of=gracetree.original bs=1M conv=notrunc status=none");
  for (int i = 0; i < 3; ++i)
    EXPECT_THAT([&] { open_small("original"); }, ThrowsMessage<Error>(HasSubstr("may be torn")));
}

TEST_F(Identity, ACopyAtRestGetsANewIdEachTimeThoughTheLengthIsKept) {
  std::vector seen{open_small("original").id()};
  copy();
  open_small("original");
  for (int i = 0; i < 3; ++i) {
    run("dd if=gracetree.copy of=gracetree.original bs=1M conv=notrunc status=none");
    expect_refused("original", "--vouch original --as copy");
    Domain::vouch("original", Origin::copy, {.directory = directory_});
    const DomainId id = open_small("original").id();
    EXPECT_THAT(seen, Not(Contains(id)));
    EXPECT_EQ(open_small("original").id(), id);
    seen.push_back(id);
  }
}

// The kernel marks none of the places, or only the newest, or is overtaken by the reaper.
TEST_F(Identity, OutlastsDeathsThatLeavePlacesUnmarked) {
  constexpr long kProcessMrelease = 448;
  const auto open_large = [&] {
    return Domain::open("original", {.heap_bytes = 4 << 20, .directory = directory_, .log_reports = false});
  };
  const DomainId first = open_large().id();
  for (int i = 0; i < 40; ++i) {
    Child child([&](const auto& ready) {
      const Domain domain = open_large();
      std::deque<Processor> held;
      while (held.size() < (i % 20 < 2 ? 2100 : 1)) held.emplace_back(domain, "held");
      ready();
      if (i % 4 == 3) {
        std::thread([&] {
          const Processor self(domain, "execs");
          execlp("sleep", "sleep", "60", nullptr);
        }).join();
      }
      for (;;) Processor(domain, "passing").busy();
    });
    std::this_thread::sleep_for(std::chrono::microseconds(i * 137));
    const long process = syscall(SYS_pidfd_open, child.pid(), 0);
    ::kill(child.pid(), SIGKILL);
    if (i % 2 == 0) syscall(kProcessMrelease, process, 0);
    close(static_cast<int>(process));
    child.kill();
    ASSERT_EQ(open_large().id(), first) << i;
  }
}

TEST_F(Identity, OutlastsAnExecAfterARestoreThatChangedNothing) {
  const DomainId first = open_small("original").id();
  copy();
  write_back("notrunc");
  Child child([&](const auto& ready) {
    const Domain domain = observe();
    std::thread([&] {
      const Processor self(domain, "execs");
      ready();
      execlp("true", "true", nullptr);
    }).join();
  });
  siginfo_t ended{};
  ASSERT_EQ(waitid(P_PID, static_cast<id_t>(child.pid()), &ended, WEXITED | WNOWAIT), 0);
  copy();
  vouch("copy");
  EXPECT_NE(open_small("copy").id(), first);
  EXPECT_EQ(open_small("original").id(), first);
}

TEST_F(Identity, NeedsNoSecondFile) {
  open_small("original");
  ASSERT_TRUE(std::filesystem::remove(directory_ / "gracetree.original"));
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(Identity, ACopyIsRefusedBesideAHandleWithNoPlace) {
  open_small("original");
  const Domain domain = observe();
  copy();
  expect_refused("copy", "is a copy");
}

TEST_F(Identity, ACopyIsRefusedIfAHandleCameAndWentDuringIt) {
  open_small("original");
  run("umask 077 && head -c 1M gracetree.original >gracetree.copy");
  observe().region("late", 1)[0] = std::byte{1};
  run("dd if=gracetree.original of=gracetree.copy bs=1M skip=1 seek=1 conv=sparse status=none");
  expect_refused("copy", "is a copy");
}

TEST_F(Identity, ACopyIsRefusedIfItsUserWasKilledAfterTheFirstPage) {
  open_small("original");
  Child user([&](const auto& ready) {
    const Domain domain = observe();
    ready();
    Child::sleep_forever();
  });
  run("umask 077 && head -c 4096 gracetree.original >start");
  user.kill();
  copy();
  run("dd if=start of=gracetree.copy conv=notrunc status=none");
  expect_refused("copy", "is a copy");
}

TEST_F(Identity, ACopyThatHasOnlyItsFullLengthIsRefused) {
  open_small("original");
  run("umask 077 && head -c 8M gracetree.original >gracetree.copy");
  run("truncate -r gracetree.original gracetree.copy");
  expect_refused("copy", "not finished");
}

TEST_F(Identity, AnInterruptedRestoreIsRefusedOverAnotherDomainThatWasOpenedAsOften) {
  open_small("original").region("earlier", 1)[0] = std::byte{1};
  copy();
  ASSERT_TRUE(Domain::remove("original", directory_));
  open_small("original");
  run("dd if=gracetree.copy of=gracetree.original bs=1M count=8 conv=notrunc status=none");
  for (int i = 0; i < 3; ++i) expect_refused("original", "written over parts");
  EXPECT_THROW(Domain::vouch("original", Origin::copy, {.directory = directory_}), Error);
}

TEST_F(Identity, ACopyOpensWhereverAnOpenerOfItsOriginalWasKilled) {
  open_small("original").region("kept", 1)[0] = std::byte{1};
  for (int i = 0; i < 20; ++i) {
    Child opener([&](const auto& ready) {
      ready();
      for (;;) observe();
    });
    std::this_thread::sleep_for(std::chrono::microseconds(i * 211));
    opener.kill();
    copy();
    vouch("copy");
    ASSERT_EQ(open_small("copy").region("kept", 1)[0], std::byte{1}) << i;
    ASSERT_TRUE(Domain::remove("copy", directory_));
  }
}

TEST_F(Identity, ARestoreThatSkipsZerosIsRefusedOverADomainThatWasMadeAgain) {
  for (int i = 0; i < 3; ++i) open_small("original");
  copy();
  ASSERT_TRUE(Domain::remove("original", directory_));
  open_small("original").region("later", 1)[0] = std::byte{1};
  write_back("notrunc,sparse");
  for (int i = 0; i < 20; ++i) expect_refused("original", "is a copy");
  EXPECT_THROW(Domain::vouch("original", Origin::original, {.directory = directory_}), Error);
  write_back("notrunc");
  Domain::vouch("original", Origin::copy, {.directory = directory_});
  EXPECT_EQ(open_small("original").region("later", 1)[0], std::byte{0});
}

TEST_F(Identity, TheOperatorSaysWhatAFileInDoubtIs) {
  const Options options{.directory = directory_};
  DomainId first;
  {
    const Domain domain = open_small("original");
    first = domain.id();
    Actor reader(domain, "reader");
    reader.lock();
    copy();
    reader.unlock();
    EXPECT_THROW(Domain::vouch("original", Origin::copy, options), Error);
  }
  write_back("notrunc");  // leaves what a death would that the kernel did not record
  expect_refused("original", "--vouch original --as original");
  Domain::vouch("original", Origin::original, options);
  EXPECT_EQ(open_small("original").id(), first);

  expect_refused("copy", "--vouch copy --as copy");
  EXPECT_THROW(Domain::vouch("copy", Origin::original, options), Error);
  Domain::vouch("copy", Origin::copy, options);
  EXPECT_NE(open_small("copy").id(), first);
  EXPECT_EQ(open_small("copy").synchronize(kPatience), Status::ok);
  EXPECT_THROW(Domain::vouch("absent", Origin::copy, options), Error);
}

TEST_F(Identity, OutlastsKillsAndChangesToTheFilesAttributes) {
  const DomainId first = open_small("original").id();
  for (int i = 0; i < 20; ++i) {
    Child([&](const auto& ready) {
      Processor self(open_small("original"), "killed");
      ready();
      Child::sleep_forever();
    }).kill();
    run("touch gracetree.original && chmod 600 gracetree.original");
    ASSERT_EQ(open_small("original").id(), first);
  }
}

TEST_F(Identity, IsKeptByManyOpenersAtOnce) {
  const DomainId first = open_small("original").id();
  std::array<std::jthread, 4> openers;
  for (std::jthread& opener : openers) {
    opener = std::jthread([&] {
      for (int i = 0; i < 100; ++i) {
        const Domain domain = Domain::open("original", {.directory = directory_, .housekeeping = false});
        ASSERT_EQ(domain.id(), first);
        domain.region("grows " + std::to_string(i % 32), 1);
      }
    });
  }
}

using Handles = DomainTest;

TEST_F(Handles, AChildsBarrierDoesNotWaitForItsParentsClosures) {
  const Domain domain = open();
  Actor reader(domain, "reader");
  reader.lock();
  ASSERT_EQ(domain.defer([] {}), Status::ok);
  EXPECT_EQ(Child([&](const auto&) { EXPECT_EQ(open_as_guest().barrier(kPatience), Status::ok); }).wait(), 0);
  reader.unlock();
}

TEST_F(Handles, CloseNoDescriptorThatHasPassedToAnotherFile) {
  const auto body = [&](const auto&) {
    closefrom(3);
    std::optional<Domain> domain = open_as_guest();
    closefrom(3);
    ASSERT_EQ(dup(STDERR_FILENO), 3);
    domain.reset();
    EXPECT_EQ(close(3), 0);
  };
  open();
  EXPECT_EQ(Child(body).wait(), 0);
}

}  // namespace
}  // namespace gracetree::scenario
