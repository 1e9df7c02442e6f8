// No section begins on a host that is not a member, and whoever closes the door counts every reader.
#include <gmock/gmock.h>

#include "host/read/exemption.hpp"
#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Door = DomainTest;
constexpr Membership kJoining{Membership::State::joining, 7};
constexpr Membership kJoined{Membership::State::joined, 7};
constexpr Membership kLeaving{Membership::State::leaving, 7};

TEST_F(Door, EveryWayIntoASectionWaitsForTheJoin) {
  const Domain domain = open({.membership = kJoining});
  const std::array<std::function<void(Processor&)>, 4> ways{
      &Processor::busy, [](Processor& self) { const Guard guard(self); },
      [](Processor& self) { const Interrupt interrupt(self); },
      [](Processor& self) { self.exit_interrupt(self.enter_interrupt()); }};
  std::atomic<std::size_t> entered{0};
  std::vector<std::jthread> threads;
  threads.reserve(ways.size());
  for (const auto& enter : ways) {
    threads.emplace_back([&] {
      Processor self(domain, "early");
      enter(self);
      ++entered;
    });
  }
  EXPECT_EQ(domain.wait_until_admitted(kLongEnough), Status::timed_out);
  EXPECT_EQ(entered, 0);
  EXPECT_THAT(domain.readers(), ::testing::IsEmpty());
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok) << "those who wait hold nothing up";
  EXPECT_FALSE(domain.change_membership(kLeaving, kJoined));
  EXPECT_TRUE(domain.change_membership(kJoining, kJoined));
  EXPECT_TRUE(eventually([&] { return entered == ways.size(); }));
  EXPECT_EQ(open_as_guest().membership(), kJoined);
}

TEST_F(Door, OpenSectionsGoOnAndAreCounted) {
  const Domain domain = open({.membership = kJoined});
  Processor self(domain, "reader");
  ASSERT_EQ(self.try_busy(), Status::ok);
  ASSERT_TRUE(domain.change_membership(kJoined, kLeaving));
  domain.start_grace_period();
  self.quiescent();
  { const Guard nested(self); }
  ASSERT_EQ(domain.readers().size(), 1);
  EXPECT_EQ(domain.readers()[0].name, "reader");
  self.idle();
  EXPECT_EQ(self.try_busy(1ms), Status::timed_out);
  EXPECT_EQ(self.try_lock(), Status::timed_out);
  EXPECT_EQ(self.mode(), Mode::idle);
  EXPECT_FALSE(self.in_section());
  EXPECT_THAT(domain.readers(), ::testing::IsEmpty());
}

TEST_F(Door, ExemptProcessorsPassAndAreNotCountedButHoldGracePeriods) {
  const Domain domain = open({.membership = kJoining});
  Processor applier(domain, "applier", Admission::exempt);
  Actor older(domain, "made before its thread was exempt");
  applier.lock();
  older.run([](Processor& self) {
    host::exempt_this_thread();
    self.lock();
  });
  EXPECT_THAT(domain.readers(), ::testing::IsEmpty());
  applier.unlock();
  EXPECT_EQ(domain.synchronize(kLongEnough), Status::timed_out);
  older.unlock();
}

TEST_F(Door, NobodyReadsAfterACountOfNone) {
  const Domain domain = open({.max_processors = 4, .membership = kJoined});
  std::atomic<bool> left{false};
  std::atomic<int> sections{0};
  const std::jthread reader([&](const std::stop_token& stop) {
    Processor self(domain, "reader");
    for (unsigned i = 0; !stop.stop_requested(); ++i) {
      if ((i % 64 == 0 ? self.try_busy() : self.try_lock()) != Status::ok) continue;
      EXPECT_FALSE(left);
      ++sections;
      i % 64 == 0 ? self.idle() : self.unlock();
    }
  });
  int leaves = 0;
  for (const auto end = Clock::now() + 1s; Clock::now() < end || leaves == 0 || sections == 0;) {
    ASSERT_TRUE(domain.change_membership(kJoined, kLeaving));
    left = domain.readers().empty();
    leaves += left ? 1 : 0;
    std::this_thread::yield();
    left = false;
    ASSERT_TRUE(domain.change_membership(kLeaving, kJoined));
  }
}

TEST_F(Door, AWaitEndsOnlyWithAnOpeningOrItsLimit) {
  const Domain domain = open({.membership = kJoining});
  const std::jthread flapper([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      domain.change_membership(kJoining, kJoined);
      std::this_thread::yield();
      domain.change_membership(kJoined, kJoining);
    }
  });
  Processor self(domain, "reader");
  for (const auto end = Clock::now() + 500ms; Clock::now() < end;) {
    ASSERT_EQ(domain.wait_until_admitted(), Status::ok);
    ASSERT_EQ(self.try_lock(kPatience), Status::ok);
    ASSERT_TRUE(self.in_section());
    self.unlock();
  }
}

using Miscount = DomainTest;

TEST_F(Miscount, EachLostExitIsCountedEvenIfNoSafePointFollows) {
  const Domain domain = open();
  {
    Processor self(domain, "careless");
    for (int i = 0; i < 3; ++i) std::ignore = self.enter_interrupt();
  }
  EXPECT_EQ(domain.counters().nesting_errors, 3);
}

}  // namespace
}  // namespace gracetree::scenario
