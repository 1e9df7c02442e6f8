// Signal handlers that read, and handlers that miscount.
#include <gmock/gmock.h>

#include <csignal>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

// Runs a test on an idle processor and on a busy one, beside a bystander that must not be blamed.
class Interrupts : public DomainTest, public ::testing::WithParamInterface<Mode> {
 protected:
  Interrupts() {
    EXPECT_EQ(publish(writer_, slot_), Status::ok);
    if (GetParam() == Mode::busy) victim_.run(&Processor::busy);
  }

  void expect_named(Clock::time_point miscounted) {
    EXPECT_TRUE(reports_.await(ReportKind::nesting, "victim", miscounted + kNamingLimit))
        << ::testing::PrintToString(reports_.all());
    for (const auto& report : reports_.all()) EXPECT_EQ(report.name, "victim");
  }

  // The victim is inside something that began before this call.
  void expect_protected() {
    const std::uint64_t held = published();
    ASSERT_EQ(publish(writer_, slot_), Status::ok);
    EXPECT_EQ(writer_.barrier(kLongEnough), Status::timed_out);
    EXPECT_EQ(times_freed(held), 0);
  }

  // After a safe point of its own the victim holds nothing up, and its next handler is protected.
  void expect_repaired() {
    victim_.run(&Processor::idle);
    expect_all_old_versions_freed(domain_);
    InterruptToken token{};
    victim_.run([&](Processor& self) { token = self.enter_interrupt(); });
    expect_protected();
    victim_.run([&](Processor& self) { self.exit_interrupt(token); });
    expect_all_old_versions_freed(domain_);
  }

  Domain domain_ = open();
  Slot& slot_ = domain_.root("slot");
  Processor writer_{domain_, "writer"};
  Actor bystander_{domain_, "bystander"};
  Actor victim_{domain_, "victim"};
};

INSTANTIATE_TEST_SUITE_P(On, Interrupts, ::testing::Values(Mode::idle, Mode::busy),
                         [](const auto& test) { return test.param == Mode::idle ? "Idle" : "Busy"; });

TEST_P(Interrupts, ALostExitIsNamedAndFreesNothing) {
  const auto miscounted = Clock::now();
  victim_.run([](Processor& self) {
    static_cast<void>(self.enter_interrupt());
    if (self.mode() != Mode::busy) return;
    // A busy processor goes back to its loop. One that passed no safe point would be stalled, and named as
    // such.
    self.domain().start_grace_period();
    self.quiescent();
  });
  expect_named(miscounted);
  expect_protected();
  expect_repaired();
}

TEST_P(Interrupts, AnExtraEnterIsNamedEvenIfTheNextSafePointRepairsIt) {
  const auto miscounted = Clock::now();
  victim_.run([](Processor& self) {
    const InterruptToken token = self.enter_interrupt();
    static_cast<void>(self.enter_interrupt());
    self.exit_interrupt(token);
    self.idle();
  });
  expect_named(miscounted);
  expect_repaired();
}

TEST_P(Interrupts, AnExtraExitIsNamedAndDoesNotEndTheOuterHandler) {
  const auto miscounted = Clock::now();
  InterruptToken outer{};
  victim_.run([&](Processor& self) {
    outer = self.enter_interrupt();
    const InterruptToken inner = self.enter_interrupt();
    self.exit_interrupt(inner);
    self.exit_interrupt(inner);
  });
  expect_protected();
  victim_.run([&](Processor& self) { self.exit_interrupt(outer); });
  expect_named(miscounted);
  expect_repaired();
}

TEST_P(Interrupts, ASpentTokenDoesNotEndALaterHandler) {
  const auto miscounted = Clock::now();
  InterruptToken later{};
  victim_.run([&](Processor& self) {
    const InterruptToken spent = self.enter_interrupt();
    self.exit_interrupt(spent);
    later = self.enter_interrupt();
    self.exit_interrupt(spent);
  });
  expect_protected();
  victim_.run([&](Processor& self) { self.exit_interrupt(later); });
  expect_named(miscounted);
  expect_repaired();
}

TEST_P(Interrupts, ALostEnterIsNamedAtItsExitAndDoesNotEndAGuard) {
  const auto miscounted = Clock::now();
  victim_.run([](Processor& self) {
    self.lock();
    self.exit_interrupt(InterruptToken::none);
  });
  expect_protected();
  victim_.unlock();
  expect_named(miscounted);
  expect_repaired();
}

TEST_P(Interrupts, TheTrampolineUndoesAMiscountInsideIt) {
  const auto miscounted = Clock::now();
  victim_.run([](Processor& self) {
    const Interrupt interrupt(self);
    static_cast<void>(self.enter_interrupt());
  });
  if (GetParam() == Mode::idle) {
    EXPECT_EQ(writer_.synchronize(kPatience), Status::ok);
  }
  expect_named(miscounted);
  expect_repaired();
}

std::function<void()> signal_handler;

TEST_P(Interrupts, AStormOfRealSignalsNestedFiveDeepReadsSafely) {
  constexpr int kDepth = 5;
  constexpr int kHandlers = 200'000;
  constexpr int kLongestBurst = 16;
  Processor* processor = nullptr;
  victim_.run([&](Processor& self) { processor = &self; });
  std::atomic<int> handled{0};
  std::atomic<int> depth{0};
  std::atomic<int> bad_reads{0};
  signal_handler = [&] {
    const Interrupt interrupt(*processor);
    const auto* held = processor->read<Version>(slot_);
    const std::uint64_t number = held->number;
    if (++depth < kDepth) raise(SIGUSR2);
    --depth;
    if (!is_live(held) || held->number != number) ++bad_reads;
    ++handled;
  };
  struct sigaction action {};
  action.sa_handler = [](int) { signal_handler(); };
  action.sa_flags = SA_NODEFER | SA_RESTART;
  ASSERT_EQ(sigaction(SIGUSR2, &action, nullptr), 0);
  action.sa_flags = SA_RESTART;
  ASSERT_EQ(sigaction(SIGUSR1, &action, nullptr), 0);

  {
    std::atomic<int> rounds{0};
    // A busy victim keeps changing mode, so that signals land inside the transitions too.
    const std::jthread churn([&] {
      if (GetParam() == Mode::idle) return;
      victim_.run([&](Processor& self) {
        while (handled < kHandlers) {
          self.busy();
          self.quiescent();
          self.idle();
          ++rounds;
        }
      });
    });
    for (int rounds_seen = 0, burst = 0; handled < kHandlers;) {
      // An unbroken storm would keep a busy victim from ever running its own code, which is a true stall.
      if (const int now = rounds; GetParam() == Mode::idle || std::exchange(rounds_seen, now) != now)
        burst = 0;
      if (burst < kLongestBurst) {
        ++burst;
        pthread_kill(victim_.handle(), SIGUSR1);
      }
      if (published() + 1 < kMaxVersions) {
        EXPECT_EQ(publish(writer_, slot_), Status::ok);
      }
      writer_.collect();
    }
  }
  victim_.run([](Processor&) {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
  });
  EXPECT_EQ(bad_reads, 0);
  expect_all_old_versions_freed(domain_);
  EXPECT_THAT(reports_.all(), ::testing::IsEmpty());
}

#ifdef GRACETREE_CHECKED
TEST(CheckedDeathTest, AReadOutsideEverySectionEndsTheProgram) {
  const auto read_while_idle = [] {
    Processor self(Domain::anonymous(), "careless");
    self.read<Version>(self.domain().root("slot"));
  };
  EXPECT_DEATH(read_while_idle(), "a read outside every section");
}
#endif

}  // namespace
}  // namespace gracetree::scenario
