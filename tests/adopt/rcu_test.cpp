#include "gracetree/rcu.hpp"

#include <future>

#include "scenarios/support.hpp"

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

TEST(RcuDeathTest, SynchronizeInsideARegionEndsTheProgramRatherThanHanging) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto misuse = [] {
    const std::scoped_lock region(rcu_default_domain());
    rcu_synchronize();
  };
  EXPECT_DEATH(misuse(), "rcu_synchronize");
}

}  // namespace
}  // namespace gracetree::scenario
