// Faults that users of other libraries reported around fork() and dead processes. Each test names its source.
#include <sys/mman.h>

#include "gracetree/rcu.hpp"
#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Reported = DomainTest;

// A count that children add to as well.
std::atomic<int>& shared_counter() {
  return *new (mmap(nullptr, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0))
      std::atomic<int>{0};
}

// liburcu, bug 786: a second fork() went ahead while callback workers were still running.
TEST_F(Reported, ForkedChildrenNeitherUseTheParentsSlotNorRunItsCallbacks) {
  constexpr int kForks = 20;
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  auto& callbacks = shared_counter();
  auto parent = std::make_unique<Processor>(domain, "parent");
  ASSERT_EQ(publish(*parent, slot), Status::ok);
  parent->busy();

  for (int round = 0; round < kForks; ++round) {
    ASSERT_EQ(publish(*parent, slot), Status::ok);
    ASSERT_EQ(domain.defer([&] { ++callbacks; }), Status::ok);
    Child child([&](const auto&) {
      EXPECT_TRUE(domain.inherited());
      // None of this may end the parent's section.
      parent->quiescent();
      parent->idle();
      parent->offline();
      EXPECT_EQ(publish(*parent, slot), Status::invalid);
      EXPECT_EQ(domain.barrier(), Status::invalid);
      EXPECT_EQ(parent->try_lock(), Status::invalid);
      EXPECT_EQ(parent->try_busy(), Status::invalid);
      parent.reset();

      Processor own(open_as_guest(), "child");
      EXPECT_EQ(own.synchronize(10ms), Status::timed_out);
    });
    ASSERT_EQ(child.wait(), 0);
    ASSERT_EQ(callbacks, 0);
    ASSERT_EQ(times_freed(1), 0);
  }

  parent->idle();
  expect_all_old_versions_freed(domain);
  EXPECT_EQ(callbacks, kForks);
  EXPECT_EQ(domain.counters().crashes, 0);
}

// The same report, through <gracetree/rcu.hpp>.
TEST(ReportedRcu, ForkedChildrenStartAfreshAndKeepTheirOpenRegion) {
  constexpr int kForks = 10;
  auto& deleted = shared_counter();
  rcu_default_domain().lock();
  for (int round = 0; round < kForks; ++round) {
    rcu_retire(&deleted, [](auto* count) { ++*count; });
    Child child([&](const auto&) {
      std::atomic<int> own{0};
      rcu_retire(&own, [](auto* count) { ++*count; });
      std::this_thread::sleep_for(20ms);
      EXPECT_EQ(own, 0);
      rcu_default_domain().unlock();
      rcu_barrier();
      EXPECT_EQ(own, 1);
    });
    ASSERT_EQ(child.wait(), 0);
  }
  EXPECT_EQ(deleted, 0);
  rcu_default_domain().unlock();
  rcu_barrier();
  EXPECT_EQ(deleted, kForks);
}

// PowerDNS, pull request 9888: crashed processes left reader slots behind, and the database kept growing.
TEST_F(Reported, MoreReadersAreKilledThanThereAreSlots) {
  constexpr unsigned kSlots = 4;
  constexpr unsigned kKills = 5 * kSlots;
  const Domain domain = open({.max_processors = kSlots});
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  for (unsigned i = 0; i < kKills; ++i) {
    Child reader = child_in_section("victim" + std::to_string(i));
    ASSERT_EQ(publish(writer, slot), Status::ok);
    reader.stop();  // fails if the reader found no slot
    reader.kill();
  }

  expect_all_old_versions_freed(domain);
  for (unsigned i = 0; i < kKills; ++i) {
    EXPECT_TRUE(reports_.await(ReportKind::crash, "victim" + std::to_string(i), Clock::now() + kNamingLimit))
        << i;
  }
  EXPECT_EQ(domain.counters().crashes, kKills);
  EXPECT_EQ(domain.snapshot().processors.size(), 1);
}

TEST_F(Reported, AStoppedReaderIsNamedAndNeverSkipped) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  ASSERT_EQ(publish(writer, slot), Status::ok);
  Child reader = child_in_section("stopped");
  const auto deadline = Clock::now() + kNamingLimit;
  reader.stop();
  ASSERT_EQ(publish(writer, slot), Status::ok);

  const auto report = reports_.await(ReportKind::stall, "stopped", deadline);
  ASSERT_TRUE(report);
  EXPECT_EQ(report->process, reader.pid());
  EXPECT_EQ(report->state, ThreadState::stopped);
  EXPECT_EQ(writer.synchronize_expedited(2s), Status::timed_out);
  reader.resume();
  EXPECT_EQ(writer.barrier(1s), Status::timed_out);
  EXPECT_EQ(times_freed(1), 0);

  reader.kill();
  expect_all_old_versions_freed(domain);
}

TEST_F(Reported, AStoppedProcessWhoseProcessorsAreIdleHoldsNothingUp) {
  const Domain domain = open();
  const Child sleeper([&](const auto& ready) {
    Processor self(open_as_guest(), "sleeper");
    self.busy();
    self.idle();
    ready();
    Child::sleep_forever();
  });
  sleeper.stop();
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
  std::this_thread::sleep_for(kNamingLimit);
  EXPECT_TRUE(reports_.all().empty());
}

}  // namespace
}  // namespace gracetree::scenario
