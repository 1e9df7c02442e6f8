// Processors that stay in the tree while they idle.
#include "host/read/lingering.hpp"

#include "host/os/core_set.hpp"
#include "host/os/steps.hpp"
#include "host/tree/child_word.hpp"
#include "host/tree/guards.hpp"

namespace gracetree::test {
namespace {

using namespace std::chrono_literals;

TEST(Lingering, ABriefIdleSpellTouchesNoNodeAndHoldsNothingUp) {
  const Domain domain = Domain::anonymous(unattended(4096));
  Processor self(domain, "self");
  idle_until_it_lingers(self);
  static int writes;
  writes = 0;
  host::access_hook = [](const void*, host::Access access) {
    writes += access == host::Access::write ? 1 : 0;
  };
  for (int i = 0; i < 1000; ++i) {
    self.busy();
    self.quiescent();
    self.idle();
  }
  host::access_hook = nullptr;
  EXPECT_EQ(writes, 0);
  EXPECT_TRUE(domain.poll(domain.start_grace_period()));
  EXPECT_FALSE(in_tree(domain));
}

TEST(Lingering, AProcessorThatResumesIsWaitedFor) {
  const Domain domain = Domain::anonymous(unattended(4096));
  Processor self(domain, "self");
  idle_until_it_lingers(self);
  self.busy();
  for (int i = 0; i < 5; ++i) {
    const Ticket ticket = domain.start_grace_period();
    EXPECT_FALSE(domain.poll(ticket));
    self.quiescent();
    EXPECT_TRUE(domain.poll(ticket));
  }
  self.idle();
  EXPECT_FALSE(in_tree(domain)) << "after a long spell";
}

TEST(Lingering, AProcessorThatGoesIdleAtAClosedDoorStaysOut) {
  const Domain domain = Domain::anonymous(unattended(1));
  Processor self(domain, "self");
  idle_until_it_lingers(self);
  self.busy();
  ASSERT_TRUE(domain.change_membership({}, {Membership::State::fenced}));
  self.idle();
  EXPECT_EQ(self.try_busy(), Status::timed_out);
}

// Such reports would climb, and wipe out the advice that has the waiter gather the reader's later ones.
TEST(Lingering, AReaderThatTakesTurnsNeverAsksToBeSampled) {
  const Domain domain = Domain::anonymous(unattended(64));
  const auto core = static_cast<unsigned>(sched_getcpu());
  std::array<std::jthread, 2> readers;
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      host::CoreSet::of(core).make_own();
      Processor self(domain, "reader");
      self.busy();
      for (const host::Instant end = host::now() + 200ms; host::now() < end;) {
        domain.start_grace_period();
        self.quiescent();
        ASSERT_FALSE(host::ChildWord{*self.watch().word}.has(host::ChildWord::kSampled));
      }
    });
  }
}

TEST(Lingering, PaysOnlyWhereFewGracePeriodsWouldSampleFewProcessors) {
  const auto pays = [](host::Duration pause, std::int64_t missed, std::uint64_t processors) {
    host::Lingering lingering;
    lingering.leave({}, {});
    return lingering.pays(host::Instant{pause}, missed, processors);
  };
  EXPECT_TRUE(pays(1us, 3, 4096));
  EXPECT_TRUE(pays(10us, 0, 4096));
  EXPECT_TRUE(pays(10ms, 0, 16));
  EXPECT_FALSE(pays(10us, 1, 16));
  EXPECT_FALSE(pays(10ms, 0, 4096));
}

}  // namespace
}  // namespace gracetree::test
