// Ticks, and turns on a shared core.
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <latch>

#include "host/read/sleep_habit.hpp"
#include "host/read/ticks.hpp"
#include "host/segment/tracker.hpp"
#include "host/support.hpp"

namespace gracetree::test {
namespace {

using host::Instant;

void run_on(unsigned core) {
  cpu_set_t set{};
  CPU_SET(core, &set);
  ASSERT_EQ(sched_setaffinity(0, sizeof set, &set), 0);
}

// Runs `body(processor, index)` on so many threads, all on one core, and waits for them.
template <class Body>
void crowd_a_core(int count, Body body) {
  const Domain domain = Domain::anonymous(small_domain());
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (int index = 0; index < count; ++index) {
    threads.emplace_back([&, index] {
      run_on(host::allowed_cores().back());
      Processor self(domain, "reader" + std::to_string(index));
      body(self, index);
    });
  }
}

TEST(Ticks, FallOnMultiplesOfThePeriod) {
  const host::Duration period = host::tick_period();
  EXPECT_EQ(host::Ticks{}.after(Instant{7 * period - 1ns}), Instant{7 * period});
  EXPECT_EQ(host::Ticks{}.after(Instant{7 * period}), Instant{8 * period});
}

TEST(Ticks, AreWaitedForMoreRarelyWhileNoneIsSeen) {
  host::Ticks ticks;
  Instant time = host::now();
  for (int missed = 0; missed < 20; ++missed) ticks.sit_out(time - 1s, time);
  EXPECT_GT(ticks.after(time) - time, 100 * host::tick_period());

  Instant before_a_gap = host::now() - 1ms;
  EXPECT_GE(ticks.sit_out(before_a_gap, before_a_gap), 1ms);
  EXPECT_LE(ticks.after(time) - time, host::tick_period());
}

// Until it has timed a section, a processor cannot know how many fit before the tick or the end of its turn.
TEST(CoreSharing, ANewProcessorLooksAtTheClockWithinAFewSafePoints) {
  Processor self(Domain::anonymous(small_domain()), "self");
  self.busy();
  self.quiescent();
  EXPECT_LE(self.watch().countdown, 10);
}

TEST(CoreSharing, EveryThreadOnACrowdedCoreGetsTurnsAndItsPolicyBack) {
  constexpr int kThreads = 24;
  constexpr int kTurns = 4;
  std::atomic<int> served{0};
  crowd_a_core(kThreads, [&](Processor& self, int /*index*/) {
    self.busy();
    const Instant deadline = host::now() + kPatience;
    bool had_long_slice = false;
    for (int turns = 0; served < kThreads && host::now() < deadline;) {
      const auto before = self.time_yielded();
      self.quiescent();
      if (self.time_yielded() - before < 1ms) continue;
      had_long_slice = had_long_slice || sched_getscheduler(0) == SCHED_BATCH;
      if (++turns == kTurns) ++served;
    }
    EXPECT_TRUE(had_long_slice);
    self.offline();
    EXPECT_EQ(sched_getscheduler(0), SCHED_OTHER);
  });
  EXPECT_EQ(served, kThreads);
}

TEST(CoreSharing, AThreadThatChoseTheBatchPolicyGetsTheLongSliceAndKeepsItsPolicy) {
  std::thread([] {
    ASSERT_TRUE(host::request_long_slice(5ms));
    const std::optional<host::Policy> chosen = host::request_long_slice(100ms);
    ASSERT_TRUE(chosen);
    host::drop_long_slice(*chosen);
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
    const std::optional<host::Policy> restored = host::request_long_slice(100ms);
    ASSERT_TRUE(restored);
    EXPECT_EQ(restored->slice, chosen->slice);
  }).join();
  crowd_a_core(3, [](Processor& self, int /*index*/) {
    ASSERT_TRUE(host::request_long_slice({}));
    self.busy();
    for (const Instant end = host::now() + 100ms; host::now() < end;) self.quiescent();
    self.offline();
    EXPECT_EQ(sched_getscheduler(0), SCHED_BATCH);
  });
}

// Readers that sleep in a section get their neighbours hurried.
TEST(CoreSharing, HurriesCostNoThreadItsShare) {
  constexpr int kThreads = 60;
  constexpr int kTurnsEach = 6;
  std::vector<int> turns(kThreads);
  std::atomic<int> total{0};
  std::latch ready(kThreads);
  const auto running = [&] { return total < kThreads * kTurnsEach; };
  crowd_a_core(kThreads, [&](Processor& self, int index) {
    ready.arrive_and_wait();
    self.busy();
    // A turn's worth of work is counted in CPU time, so other load does not matter.
    for (auto counted = host::thread_cpu_time(); running(); self.quiescent()) {
      if (host::thread_cpu_time() - counted < 8ms) continue;
      counted += 8ms;
      ++turns[index];
      if (++total % 3 == 0) std::this_thread::sleep_for(150us);
    }
  });
  EXPECT_GE(*std::ranges::min_element(turns), kTurnsEach / 3);
}

long voluntary_switches() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

void read_for(Processor& self, host::Duration length) {
  for (const Instant end = host::now() + length; host::now() < end;) self.quiescent();
}

// Other programs may take the core meanwhile, and only then may the reader wait for a tick.
TEST(CoreSharing, AReaderWithItsOwnCoreIsNeverHeldAndKeepsItsPolicy) {
  crowd_a_core(1, [](Processor& self, int /*index*/) {
    self.busy();
    for (int spell = 0; spell < 20; ++spell) {
      const long preempted = host::preemptions();
      read_for(self, 10ms);
      ASSERT_EQ(sched_getscheduler(0), SCHED_OTHER);
      if (host::preemptions() != preempted) return;
      ASSERT_EQ(self.time_yielded(), 0ns);
    }
  });
}

// Shares are counted in CPU time, so other load does not matter.
TEST(CoreSharing, ReadersKeepTheirShareBesideAThreadThatNeverYields) {
  for (const int readers : {1, 3}) {
    std::atomic<std::int64_t> read_ns{0};
    std::atomic<bool> done{false};
    constexpr host::Duration kHogged = 400ms;
    crowd_a_core(readers + 1, [&](Processor& self, int index) {
      if (index == 0) {
        while (host::thread_cpu_time() < kHogged) {
        }
        done = true;
        return;
      }
      for (self.busy(); !done;) self.quiescent();
      read_ns += host::thread_cpu_time().count();
    });
    EXPECT_GT(read_ns, kHogged.count() * 2 / 3) << readers << " readers got under 40%";
  }
}

TEST(CoreSharing, AReaderThatBlocksInItsTurnHoldsUpNoOther) {
  std::atomic<bool> blocked{false};
  std::latch served(3);
  crowd_a_core(4, [&](Processor& self, int index) {
    self.busy();
    if (index == 0) {
      while (self.time_yielded() < 20ms) self.quiescent();
      blocked = true;
      return served.wait();
    }
    while (!blocked) self.quiescent();
    read_for(self, 100ms);
    served.count_down();
  });
}

// Each finds the other's mark on the core at every safe point. Waiting for a turn gives the batch policy.
TEST(CoreSharing, ReadersThatBlockWhileBusyTakeNoTurns) {
  constexpr int kRequests = 2000;
  crowd_a_core(2, [](Processor& self, int /*index*/) {
    self.busy();
    int in_turns = 0;
    for (int request = 0; request < kRequests; ++request) {
      self.quiescent();
      in_turns += sched_getscheduler(0) == SCHED_BATCH ? 1 : 0;
      std::this_thread::sleep_for(50us);
    }
    EXPECT_LT(in_turns, kRequests / 10);
  });
}

TEST(SleepHabit, FollowsTheSleepsThatAReaderDoesNotAnnounce) {
  host::SleepHabit habit;
  Instant time{1s};
  const auto blocks_at = [&](long count, host::Duration later = 1ms) {
    habit.judge(count, time += later);
    return habit.blocks(time);
  };
  EXPECT_FALSE(blocks_at(100));
  for (const long count : {102, 102, 104, 104}) EXPECT_FALSE(blocks_at(count));
  habit.excuse(200);
  EXPECT_FALSE(blocks_at(200));
  habit.excuse_idle_spell();
  for (const long count : {300, 301, 302}) EXPECT_FALSE(blocks_at(count));
  EXPECT_TRUE(blocks_at(303));
  EXPECT_TRUE(blocks_at(320, 20ms));
  EXPECT_TRUE(habit.blocks(time + 39ms));
  EXPECT_FALSE(blocks_at(321, 40ms));
}

TEST(CoreSharing, AThreadThatIsAlwaysInASectionNeverSleeps) {
  std::atomic<bool> done{false};
  crowd_a_core(3, [&](Processor& self, int index) {
    self.busy();
    while (index != 0 && !done) self.quiescent();
    if (index != 0) return;
    Processor second(self.domain(), "second");
    second.busy();
    read_for(self, 1ms);
    const long before = voluntary_switches();
    read_for(self, 100ms);
    EXPECT_EQ(self.time_yielded(), 0ns);
    EXPECT_LE(voluntary_switches() - before, 1);
    done = true;
  });
}

TEST(CoreSharing, ThreadsThatMayRunOnSeveralCoresKeepThatFreedom) {
  const std::vector<unsigned> cores = host::allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "it needs two cores";
  // A thread that starts late has rivals only if the others stay for it.
  constexpr int kThreads = 12;
  std::atomic<int> paused{0};
  crowd_a_core(kThreads, [&](Processor& self, int /*index*/) {
    cpu_set_t two{};
    CPU_SET(cores[0], &two);
    CPU_SET(cores[1], &two);
    ASSERT_EQ(sched_setaffinity(0, sizeof two, &two), 0);
    self.busy();
    const auto read_until = [&](const auto& done) {
      for (const Instant deadline = host::now() + kPatience; !done() && host::now() < deadline;) {
        read_for(self, 1ms);
        ASSERT_EQ(host::allowed_cores(), std::vector({cores[0], cores[1]}));
      }
    };
    const Instant end = host::now() + 300ms;
    read_until([&] { return self.time_yielded() > 0ns; });
    EXPECT_GT(self.time_yielded(), 0ns);
    ++paused;
    read_until([&] { return paused == kThreads && host::now() >= end; });
  });
}

using host::Timetable;

TEST(Timetable, TurnsFollowEachOtherAndPassOverTheDeparted) {
  const auto timetable = std::make_unique<Timetable>();
  host::Contention calm{};
  const Instant time = host::now();
  const Timetable::Turn first = timetable->book(4, time);
  EXPECT_EQ(timetable->start_of(first.first), time);
  const Timetable::Turn second = timetable->book(400'000, time);
  EXPECT_EQ(second.first, first.end);
  EXPECT_FALSE(timetable->is_woken(second.first));
  EXPECT_EQ(timetable->wake(first.end, time), Timetable::Answer::vacant);
  EXPECT_EQ(timetable->wake(first.end, time), Timetable::Answer::woken_before);
  timetable->await(second, calm);
  // That turn would last 100 s, but its reader is never seen again.
  timetable->await(timetable->book(1, host::now()), calm);
  EXPECT_LT(host::now() - time, kPatience);
}

TEST(Timetable, TurnsThatEndEarlyPutNoLaterOneOff) {
  const auto timetable = std::make_unique<Timetable>();
  host::Contention calm{};
  Timetable::Turn running = timetable->book(36, host::now());
  for (int round = 0; round < 1000; ++round) {
    const Timetable::Turn next = timetable->book(36, host::now());
    timetable->wake(running.end, host::now());
    timetable->await(running = next, calm);
  }
  EXPECT_LE(timetable->start_of(running.end) - host::now(), 2 * Timetable::kLongestTurn);
}

TEST(Timetable, StartsNoReaderByItsTimerWhileAnotherIsInItsTurn) {
  const auto timetable = std::make_unique<Timetable>();
  host::Contention calm{};
  const Timetable::Turn first = timetable->book(1, host::now() - 1s);
  timetable->attend(host::now() + kPatience);
  const Timetable::Turn second = timetable->book(1, host::now());
  auto sleeper = std::async(std::launch::async, [&] { timetable->await(second, calm); });
  EXPECT_EQ(sleeper.wait_for(50ms), std::future_status::timeout);
  timetable->wake(first.end, host::now());
}

TEST(Timetable, HasAFewLookoutsOnAContendedCoreHoweverLongItsQueue) {
  for (const int slots : {1, 4, 18, 36}) {
    for (const int readers : {2, 16, 4800 / slots}) {
      const auto timetable = std::make_unique<Timetable>();
      std::deque<std::pair<Timetable::Turn, bool>> queue;
      const auto book = [&] {
        const Timetable::Turn turn = timetable->book(slots, Instant{});
        EXPECT_LE(timetable->contended_sleep(turn, 0ns, 0ns), 2 * Timetable::kRound + 10ms);
        queue.emplace_back(turn, timetable->contended_sleep(turn, 0ns, 0ns) <= 10ms);
      };
      for (int reader = 0; reader < readers; ++reader) book();
      for (int turn = 0; turn < 3 * readers; ++turn) {
        timetable->wake(queue.front().first.end, Instant{});
        queue.pop_front();
        book();
        if (turn < readers || turn % (readers / 50 + 1) != 0) continue;
        const auto lookouts =
            std::count_if(queue.begin() + 1, queue.end(), [](const auto& sleeper) { return sleeper.second; });
        ASSERT_GE(lookouts, 1) << readers << " readers with " << slots << " slots";
        ASSERT_LE(lookouts, 4) << readers << " readers with " << slots << " slots";
      }
    }
  }
}

TEST(Timetable, PassesOverADeadReaderOnAContendedCore) {
  const auto timetable = std::make_unique<Timetable>();
  host::Contention contention{};
  contention.confirm(host::now() + 10 * kPatience);
  const Instant time = host::now();
  timetable->book(36, time);
  timetable->await(timetable->book(1, time), contention);
  EXPECT_LT(host::now() - time, kPatience);
}

TEST(Timetable, ANewcomerDoesNotSleepBehindADeadQueueOnAContendedCore) {
  const auto timetable = std::make_unique<Timetable>();
  host::Contention contention{};
  contention.confirm(host::now() + 10 * kPatience);
  const Instant time = host::now();
  timetable->book(4001, time - 1s);
  Timetable::Turn turn = timetable->book(1, time);
  turn.last_wait = kPatience;
  const host::Duration usual = timetable->contended_sleep(turn, 0ns, 0ns);
  ASSERT_GT(usual, 9s);
  timetable->await(turn, contention);
  EXPECT_LT(host::now() - time, usual);
}

TEST(Timetable, TheLastSleeperOfADrainingQueueBecomesALookout) {
  const auto timetable = std::make_unique<Timetable>();
  timetable->book(4001, Instant{});
  const Timetable::Turn turn = timetable->book(1, Instant{});
  EXPECT_LE(timetable->contended_sleep(turn, 2s, 0ns), 10ms);
  timetable->book(1, Instant{});
  EXPECT_GT(timetable->contended_sleep(turn, 2s, 0ns), 2s);
}

TEST(Contention, BeginsWhenWaitsFillAnEighthOfTheTimeAndEndsWithinASecond) {
  host::Contention contention{};
  Instant time{1h};
  const auto after_waits = [&](int count, host::Duration wait, host::Duration every) {
    for (int index = 0; index < count; ++index) contention.count_wait(wait, time += every);
    return contention.at(time);
  };
  EXPECT_FALSE(after_waits(1, 9ms, 9ms));
  EXPECT_FALSE(after_waits(10'000, 1ms, 9ms));
  EXPECT_TRUE(after_waits(10, 1500us, 2ms));
  EXPECT_TRUE(after_waits(1, 1min, 1min));
  contention.confirm(time);
  EXPECT_TRUE(contention.at(time + 999ms));
  EXPECT_FALSE(contention.at(time + 1s));
}

// Whether a scan by the calling thread asks the readers on its core for short turns.
class Room : public testing::Test {
 protected:
  bool asked_for() {
    for (host::CoreRecord& core : tracker_.segment.holdings.cores) core.wanted_until = Instant{};
    tracker_.cores.make_room(host::now());
    return std::ranges::any_of(tracker_.segment.holdings.cores, [](const host::CoreRecord& core) {
      return core.wanted_until.load() != Instant{};
    });
  }

  const Domain domain_ = Domain::anonymous(small_domain());

 private:
  host::Tracker tracker_{{}, small_domain()};
};

TEST_F(Room, IsNotAskedForWhileAnyOfTheThreadsProcessorsIsBusy) {
  Processor first(domain_, "first");
  Processor second(domain_, "second");
  EXPECT_TRUE(asked_for());
  first.busy();
  second.busy();
  second.idle();
  EXPECT_FALSE(asked_for());
  first.idle();
  EXPECT_TRUE(asked_for());
}

TEST_F(Room, IsAskedForAgainOnceABusyProcessorIsDestroyed) {
  Processor(domain_, "brief").busy();
  EXPECT_TRUE(asked_for());
}

}  // namespace
}  // namespace gracetree::test
