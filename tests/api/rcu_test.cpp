#include "gracetree/rcu.hpp"

#include <future>
#include <latch>
#include <list>

#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

struct Plain : rcu_obj_base<Plain> {
  int value = 0;
};
static_assert(std::is_trivially_copyable_v<Plain> && sizeof(Plain) == sizeof(int));
static_assert(!std::is_default_constructible_v<rcu_domain> && !std::is_copy_constructible_v<rcu_domain>);
static_assert(!std::is_default_constructible_v<rcu_obj_base<Plain>>);
static_assert(
    noexcept(std::declval<Plain>().retire()) && noexcept(rcu_synchronize()) && noexcept(rcu_barrier()));

struct Counted;
struct CountingDeleter {
  std::shared_ptr<std::atomic<int>> count;
  void operator()(Counted* object) const;
};
struct Counted : rcu_obj_base<Counted, CountingDeleter> {};
void CountingDeleter::operator()(Counted* object) const {
  delete object;
  ++*count;  // the deleter outlives the object that held it
}

void count_later(std::atomic<int>& count) {
  rcu_retire(&count, [](auto* target) { ++*target; });
}

TEST(Rcu, ADeleterWaitsForTheOutermostRegion) {
  const auto count = std::make_shared<std::atomic<int>>(0);
  rcu_domain& domain = rcu_default_domain();
  domain.lock();
  ASSERT_TRUE(domain.try_lock());
  (new Counted)->retire({count});
  domain.unlock();
  std::this_thread::sleep_for(kLongEnough);
  EXPECT_EQ(*count, 0);
  domain.unlock();
  rcu_barrier();
  EXPECT_EQ(*count, 1);
}

TEST(Rcu, SynchronizeWaitsForAnotherThreadsRegion) {
  std::unique_lock region(rcu_default_domain());
  auto synchronized = std::async(std::launch::async, [] { rcu_synchronize(); });
  EXPECT_EQ(synchronized.wait_for(kLongEnough), std::future_status::timeout);
  region.unlock();
  EXPECT_EQ(synchronized.wait_for(kPatience), std::future_status::ready);
}

TEST(Rcu, RetireTakesAMoveOnlyDeleter) {
  int seen = 0;
  rcu_retire(&seen, [value = std::make_unique<int>(7)](int* target) { *target = *value; });
  rcu_barrier();
  EXPECT_EQ(seen, 7);
}

TEST(Rcu, DeletersRunWithNoFurtherCallAfterTheirThreadsHaveEnded) {
  constexpr int kThreads = 200;
  std::atomic<int> count{0};
  for (int i = 0; i < kThreads; ++i) {
    std::jthread([&] {
      const std::scoped_lock region(rcu_default_domain());
      count_later(count);
    }).join();
  }
  EXPECT_TRUE(eventually([&] { return count == kThreads; }));
  rcu_barrier();
}

TEST(Rcu, ADeleterMayReadAndRetire) {
  std::atomic<int> count{0};
  rcu_retire(&count, [](auto* target) {
    const std::scoped_lock region(rcu_default_domain());
    count_later(*target);
  });
  rcu_barrier();
  rcu_barrier();
  EXPECT_EQ(count, 1);
}

TEST(Rcu, AThreadLocalDestructorMayOpenARegion) {
  static std::atomic<int> count;
  count = 0;
  struct LastWords {
    ~LastWords() {
      const std::scoped_lock region(rcu_default_domain());
      count_later(count);
      std::this_thread::sleep_for(kLongEnough);
      EXPECT_EQ(count, 0);
    }
  };
  std::jthread([] {
    thread_local const LastWords words;
    const std::scoped_lock region(rcu_default_domain());
  }).join();
  rcu_barrier();
  EXPECT_EQ(count, 1);
}

TEST(Rcu, AThreadWithNoNameMayRead) {
  std::atomic<int> count{0};
  std::jthread([&] {
    ASSERT_EQ(pthread_setname_np(pthread_self(), ""), 0);
    const std::scoped_lock region(rcu_default_domain());
    count_later(count);
  }).join();
  rcu_barrier();
  EXPECT_EQ(count, 1);
}

TEST(Rcu, RetireTakesVoidAndIncompleteTypes) {
  struct Incomplete;
  std::atomic<int> count{0};
  rcu_retire(static_cast<void*>(nullptr), [&](void*) { ++count; });
  rcu_retire(static_cast<Incomplete*>(nullptr), [&](Incomplete*) { ++count; });
  rcu_barrier();
  EXPECT_EQ(count, 2);
}

// A thread that has entered a region, and stays in it or out of it for as long as this lives.
class Reader {
 public:
  explicit Reader(bool stays = true) : stays_(stays) { entered_.wait(); }
  ~Reader() { dismissed_.count_down(); }

 private:
  bool stays_;
  std::latch entered_{1}, dismissed_{1};
  std::jthread thread_{[this] {
    std::unique_lock region(rcu_default_domain());
    if (!stays_) region.unlock();
    entered_.count_down();
    dismissed_.wait();
  }};
};

// Only its size is used.
using Quarter = std::array<char, (std::size_t{1} << 28) - 64>;

Clock::duration time_to_retire(int quarters, std::atomic<int>& count) {
  const auto begin = Clock::now();
  for (int i = 0; i < quarters; ++i) rcu_retire(static_cast<Quarter*>(nullptr), [&](Quarter*) { ++count; });
  return Clock::now() - begin;
}

TEST(Rcu, PastTheCapAWriterIsHeldForASecondAndItsObjectIsStillFreed) {
  std::atomic<int> count{0};
  {
    const Reader stalled;
    EXPECT_LT(time_to_retire(4, count), 1s);
    EXPECT_GE(time_to_retire(1, count), 1s);

    rcu_default_domain().lock();
    EXPECT_LT(time_to_retire(2, count), 1s);
    const auto begin = Clock::now();
    rcu_default_domain().unlock();
    EXPECT_GE(Clock::now() - begin, 1s);
    EXPECT_EQ(count, 0);
  }
  rcu_barrier();
  EXPECT_EQ(count, 7);
}

TEST(Rcu, AWriterCannotOutrunSlowDeleters) {
  std::atomic<int> pending{0};
  for (int i = 0; i < 40; ++i) {
    ++pending;
    rcu_retire(static_cast<Quarter*>(nullptr), [&](Quarter*) {
      std::this_thread::sleep_for(1ms);
      --pending;
    });
    EXPECT_LE(pending, 5);
  }
  rcu_barrier();
}

// The second domain stays for the life of the process, so these tests come last.
void overfill_first_domain() {
  for (std::list<Reader> crowd; crowd.size() <= 4096;) crowd.emplace_back(false);
}

TEST(RcuPastOneDomain, EarlierAndLaterReadersAreWaitedFor) {
  const auto expect_wait_for = [](std::optional<Reader>& last) {
    std::atomic<int> count{0};
    count_later(count);
    auto synchronized = std::async(std::launch::async, [] { rcu_synchronize(); });
    auto drained = std::async(std::launch::async, [] { rcu_barrier(); });
    EXPECT_EQ(synchronized.wait_for(kLongEnough), std::future_status::timeout);
    EXPECT_EQ(drained.wait_for(0s), std::future_status::timeout);
    EXPECT_EQ(count, 0);
    last.reset();
    drained.wait();
    EXPECT_EQ(count, 1);
  };
  std::optional<Reader> early(std::in_place);
  overfill_first_domain();
  expect_wait_for(early);
  std::optional<Reader> late(std::in_place);  // in the domain that the crowd added
  expect_wait_for(late);
}

// The writer is slow enough for the second domain to hand each deleter on before the next comes.
TEST(RcuPastOneDomain, AStalledEarlierReaderHoldsWritersAtTheCap) {
  std::atomic<int> count{0};
  int retired = 0;
  {
    const Reader early;
    overfill_first_domain();
    for (bool held = false; !held && retired < 20; ++retired) {
      held = time_to_retire(1, count) >= 1s;
      std::this_thread::sleep_for(20ms);
    }
    EXPECT_LE(retired, 10);
  }
  rcu_barrier();
  EXPECT_EQ(count, retired);
}

TEST(RcuDeathTest, SynchronizeInsideARegionEndsTheProgramRatherThanHanging) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto misuse = [] {
    const std::scoped_lock region(rcu_default_domain());
    rcu_synchronize();
  };
  EXPECT_DEATH(misuse(), "rcu_synchronize");
}

TEST(RcuRetire, DeletersOfManyThreadsPassABlockedOneAndABarrierDoesNot) {
  constexpr int kEach = 2000;
  std::atomic<int> deleted{0};
  std::atomic<bool> blocked{true};
  std::array<std::jthread, 20> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int i = 0; i < kEach; ++i) {
        if (&thread == threads.data() && i == kEach / 2)
          rcu_retire(&blocked, [](std::atomic<bool>* flag) { flag->wait(true); });
        rcu_retire(&deleted, [](std::atomic<int>* count) { ++*count; });
      }
    });
  }
  while (deleted != kEach * std::ssize(threads)) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  const std::future<void> barrier = std::async(std::launch::async, [] { rcu_barrier(); });
  EXPECT_EQ(barrier.wait_for(std::chrono::milliseconds(30)), std::future_status::timeout);
  blocked = false;
  blocked.notify_all();
}

}  // namespace
}  // namespace gracetree::scenario
