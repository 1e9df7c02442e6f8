// Every stalled reader is named within 2 s of its own stall, and no other is.
#include <gmock/gmock.h>

#include <deque>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Stalls = DomainTest;

TEST_F(Stalls, AReaderIsNamedWithNothingRetired) {
  const Domain domain = open();
  Actor reader(domain, "sleepy");
  std::this_thread::sleep_for(1500ms);  // the tracker has had nothing to do, and is asleep
  const auto stalled = Clock::now();
  reader.lock();

  const auto report = reports_.await(ReportKind::stall, "sleepy", stalled + kNamingLimit);
  ASSERT_TRUE(report);
  EXPECT_EQ(report->process, getpid());
  EXPECT_EQ(report->thread, reader.thread_id());
  EXPECT_EQ(report->state, ThreadState::sleeping);
  EXPECT_GE(report->age, Options{}.stall_after);
  EXPECT_LE(report->age, Clock::now() - stalled);
  reader.unlock();
}

TEST_F(Stalls, ReadersThatStallBehindAnotherAreNamedToo) {
  const Domain domain = open();
  std::deque<Actor> readers;
  for (const char* name : {"first", "second", "third"}) {
    readers.emplace_back(domain, name).run(&Processor::busy);
    const auto deadline = Clock::now() + kNamingLimit;
    domain.start_grace_period();
    EXPECT_TRUE(reports_.await(ReportKind::stall, name, deadline)) << name;
  }
}

TEST_F(Stalls, HundredsThatStallTogetherAreAllNamed) {
  constexpr int kReaders = 300;
  const Domain domain = open();
  std::deque<Actor> readers;
  for (int i = 0; i < kReaders; ++i) readers.emplace_back(domain, std::to_string(i));
  for (auto& reader : readers) reader.run(&Processor::busy);
  const auto deadline = Clock::now() + kNamingLimit;
  for (int i = 0; i < kReaders; ++i)
    ASSERT_TRUE(reports_.await(ReportKind::stall, std::to_string(i), deadline)) << i;
}

TEST_F(Stalls, AReaderThatStallsAgainIsNamedAgain) {
  const Domain domain = open();
  Actor reader(domain, "repeater");
  for (int round = 0; round < 2; ++round) {
    const std::size_t before = reports_.all().size();
    reader.lock();
    EXPECT_TRUE(eventually([&] { return reports_.all().size() > before; }, kNamingLimit));
    reader.unlock();
  }
}

TEST_F(Stalls, AReaderIsNamedWhileTheFirstHousekeeperIsStopped) {
  const Child keeper([&](const auto& ready) {
    const Domain domain = open();
    ready();
    for (;;) domain.synchronize();
  });
  const Domain domain = open();
  std::this_thread::sleep_for(kLongEnough);
  keeper.stop();

  Actor reader(domain, "reader");
  reader.lock();
  EXPECT_TRUE(reports_.await(ReportKind::stall, "reader", Clock::now() + kNamingLimit));
  reader.unlock();
  EXPECT_EQ(domain.synchronize(kPatience), Status::ok);
}

TEST_F(Stalls, TheLogGetsOneEscapedLine) {
  ::testing::internal::CaptureStderr();
  {
    const Domain domain = Domain::anonymous();
    Actor reader(domain, "two\nlines %s \x1b[2J");
    reader.lock();
    std::this_thread::sleep_for(kNamingLimit);
    reader.unlock();
  }
  const std::string log = ::testing::internal::GetCapturedStderr();
  EXPECT_THAT(log, ::testing::AllOf(::testing::HasSubstr("stall"), ::testing::HasSubstr("lines %s")));
  EXPECT_EQ(std::ranges::count(log, '\n'), 1) << log;
  EXPECT_EQ(log.find('\x1b'), std::string::npos);
}

TEST_F(Stalls, HealthyReadersAreNotReported) {
  const Domain domain = open();
  Actor idle(domain, "idle");
  Actor offline(domain, "offline");
  offline.run(&Processor::offline);
  {
    // Both are nearly always inside a section, but never in the same one for long.
    const std::jthread guarded([&](const std::stop_token& stop) {
      Processor self(domain, "guarded");
      while (!stop.stop_requested()) {
        const Guard guard(self);
        std::this_thread::sleep_for(100ms);
      }
    });
    const std::jthread polling([&](const std::stop_token& stop) {
      Processor self(domain, "polling");
      for (self.busy(); !stop.stop_requested(); self.quiescent()) std::this_thread::sleep_for(100ms);
    });
    std::this_thread::sleep_for(2 * kNamingLimit);
  }
  EXPECT_THAT(reports_.all(), ::testing::IsEmpty());
}

}  // namespace
}  // namespace gracetree::scenario
