// Faults that users of other libraries reported in tracking readers. Each test names its source.
#include <deque>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

using Reported = DomainTest;

std::deque<Actor> start_actors(const Domain& domain, std::size_t count) {
  std::deque<Actor> actors;
  for (std::size_t i = 0; i < count; ++i) actors.emplace_back(domain, "cpu" + std::to_string(i));
  return actors;
}

std::vector<std::string> holders_of(const Domain& domain) {
  std::vector<std::string> names;
  for (const auto& processor : domain.snapshot().processors) {
    if (processor.holds_grace_period) names.push_back(processor.name);
  }
  return names;
}

// Open vSwitch, ovs-issues 261: under heavy traffic the daemon kept waiting for one polling thread.
TEST_F(Reported, SaturatedPollersPassGracePeriodsAndThoseThatStopAreNamed) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  Processor writer(domain, "writer");
  ASSERT_EQ(publish(writer, slot), Status::ok);
  std::atomic<int> stuck_pollers{0};
  std::atomic<int> running{0};
  {
    std::array<std::jthread, 4> pollers;
    for (int i = 0; i < std::ssize(pollers); ++i) {
      pollers[i] = std::jthread([&, i](const std::stop_token& stop) {
        Processor self(domain, "poller" + std::to_string(i));
        self.busy();
        ++running;
        while (!stop.stop_requested()) {
          ASSERT_TRUE(is_live(self.read<Version>(slot)));
          if (i >= stuck_pollers) self.quiescent();
        }
      });
    }
    ASSERT_TRUE(eventually([&] { return running == std::ssize(pollers); }));
    for (int round = 0; round < 200; ++round) {
      ASSERT_EQ(publish(writer, slot), Status::ok);
      ASSERT_EQ(writer.synchronize(1s), Status::ok);
    }
    EXPECT_TRUE(reports_.all().empty());

    stuck_pollers = 2;
    const auto deadline = Clock::now() + kNamingLimit;
    for (const char* name : {"poller0", "poller1"}) {
      const auto report = reports_.await(ReportKind::stall, name, deadline);
      ASSERT_TRUE(report) << name;
      EXPECT_TRUE(report->state == ThreadState::running || report->state == ThreadState::runnable)
          << to_string(*report);
    }
    for (const auto& report : reports_.all()) EXPECT_LT(report.name, "poller2");
  }
  expect_all_old_versions_freed(domain);
}

class Population : public DomainTest, public ::testing::WithParamInterface<std::size_t> {};
#ifdef GRACETREE_SANITIZED
INSTANTIATE_TEST_SUITE_P(Reported, Population, ::testing::Values(64, 512));  // sanitizers make threads dear
#else
INSTANTIATE_TEST_SUITE_P(Reported, Population, ::testing::Values(64, 512, 4096));
#endif

// crossbeam-epoch, issue 852: with many registered threads, readers' scans wasted CPU time.
TEST_P(Population, ScansCoverOnlyTheBusyTenth) {
  const Domain domain = open({.sharing = Sharing::never_yield, .stall_after = 1h});
  auto actors = start_actors(domain, GetParam());
  std::size_t busy = 0;
  for (std::size_t i = 0; i < actors.size(); ++i) {
    actors[i].run(&Processor::busy);
    if (i % 10 == 0) {
      ++busy;
    } else {
      actors[i].run(&Processor::idle);
    }
  }

  const auto seats_after_a_grace_period = [&] {
    const Ticket ticket = domain.start_grace_period();
    for (std::size_t i = 0; i < actors.size(); i += 10) actors[i].run(&Processor::quiescent);
    EXPECT_EQ(domain.wait(ticket, kPatience), Status::ok);
    const Snapshot snapshot = domain.snapshot();
    std::size_t seats = 0;
    for (const auto& node : snapshot.nodes) {
      EXPECT_LE(node.children, snapshot.fanout);
      if (node.height == 1) seats += node.occupied_seats;
    }
    return seats;
  };
  EXPECT_TRUE(eventually([&] { return seats_after_a_grace_period() == busy; }));

  // However many processors there are, a reader leaves its inlined path at most once a grace period.
  actors[0].run([&](Processor& self) {
    const Ticket first = domain.counters().started;
    std::int64_t slow_paths = 0;
    for (int i = 0; i < 1'000'000; ++i) {
      slow_paths += self.safe_point_due() ? 1 : 0;
      self.quiescent();
    }
    EXPECT_LE(slow_paths, domain.counters().started - first + 1);
  });
}

// OpenVMM, pull request 3490: grace periods were forced by interrupting workers that were asleep.
TEST_F(Reported, NoKindOfRequestWakesIdleOrOfflineProcessors) {
  const Domain domain = open();
  Slot& slot = domain.root("slot");
  auto sleepers = start_actors(domain, 36);
  for (std::size_t i = 0; i < sleepers.size(); ++i) {
    sleepers[i].run([&](Processor& self) {  // each goes to sleep owning a free
      self.busy();
      ASSERT_EQ(publish(self, slot), Status::ok);
      i % 2 == 0 ? self.idle() : self.offline();
    });
  }
  const auto switches = [&] {
    long total = 0;
    for (const auto& sleeper : sleepers) total += sleeper.context_switches();
    return total;
  };
  long before = -1;
  ASSERT_TRUE(eventually([&] {
    std::this_thread::sleep_for(kLongEnough);
    return std::exchange(before, switches()) == switches();
  }));
  {
    std::array<std::jthread, 3> readers;
    for (auto& reader : readers) {
      reader = std::jthread([&](const std::stop_token& stop) {
        Processor self(domain, "busy");
        for (self.busy(); !stop.stop_requested(); self.quiescent())
          ASSERT_TRUE(is_live(self.read<Version>(slot)));
      });
    }
    Processor writer(domain, "writer");
    for (const auto end = Clock::now() + 2s; Clock::now() < end;) {
      ASSERT_EQ(publish(writer, slot), Status::ok);
      ASSERT_EQ(writer.synchronize(), Status::ok);
      ASSERT_EQ(writer.synchronize_expedited(), Status::ok);
      ASSERT_EQ(writer.barrier(), Status::ok);
      std::this_thread::sleep_for(100us);
    }
  }
  expect_all_old_versions_freed(domain);
  EXPECT_EQ(switches(), before);

  sleepers[0].run(&Processor::idle);  // a planted wakeup, which the count must show
  EXPECT_TRUE(eventually([&] { return switches() > before; }));
}

// DPDK, fix ffe827f: a 32-bit shift lost the upper half of each word of threads.
TEST_F(Reported, EachSlotAloneHoldsTheGracePeriodAndIsNamed) {
  const Domain domain = open({.max_processors = 130, .fanout = 32, .stall_after = 100ms});
  auto actors = start_actors(domain, 130);
  for (std::size_t only = 0; only < actors.size(); ++only) {
    const std::string name = "cpu" + std::to_string(only);
    SCOPED_TRACE(name);
    // All enter in order and the others leave, so that this reader is at this place in the tree too.
    for (auto& actor : actors) actor.lock();
    const Ticket ticket = domain.start_grace_period();
    for (auto& actor : actors) {
      if (&actor != &actors[only]) actor.unlock();
    }

    EXPECT_EQ(domain.wait(ticket, 5ms), Status::timed_out);
    EXPECT_TRUE(eventually([&] { return holders_of(domain) == std::vector{name}; }, kNamingLimit));
    if (only % 32 == 0 || only % 32 == 31) {
      EXPECT_TRUE(reports_.await(ReportKind::stall, name, Clock::now() + kNamingLimit));
    }
    actors[only].unlock();
    ASSERT_EQ(domain.wait(ticket, kPatience), Status::ok);
  }
}

}  // namespace
}  // namespace gracetree::scenario
