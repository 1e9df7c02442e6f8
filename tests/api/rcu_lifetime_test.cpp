// Regions at the ends of a thread's life, and across fork().
#include <sys/wait.h>

#include "gracetree/rcu.hpp"
#include "host/scenarios/support.hpp"

namespace gracetree::scenario {
namespace {

void region() { const std::scoped_lock lock(rcu_default_domain()); }

void set_later(std::atomic<bool>& flag) {
  rcu_retire(&flag, [](std::atomic<bool>* target) { *target = true; });
}

TEST(RcuLifetime, AChildForkedDuringTheFirstUseCanUseItToo) {
  for (int trial = 0; trial < 20; ++trial) {
    Child process([&](const auto&) {
      const std::jthread first(region);
      std::this_thread::sleep_for(trial * 200us);
      Child forked([](const auto&) {
        alarm(20);
        region();
      });
      EXPECT_EQ(forked.wait(), 0);
    });
    ASSERT_EQ(process.wait(), 0) << trial;
  }
}

TEST(RcuLifetime, NestedRegionsLastThroughAFork) {
  const std::scoped_lock outer(rcu_default_domain());
  const std::scoped_lock inner(rcu_default_domain());
  Child child([](const auto&) {
    std::atomic<bool> freed{false};
    set_later(freed);
    rcu_default_domain().unlock();
    std::this_thread::sleep_for(kLongEnough);
    EXPECT_FALSE(freed);
    rcu_default_domain().unlock();
    rcu_barrier();
    EXPECT_TRUE(freed);
  });
  EXPECT_EQ(child.wait(), 0);
}

TEST(RcuLifetime, ARegionLastsUntilAKeysDestructorEndsIt) {
  region();
  pthread_key_t key{};
  pthread_key_create(&key, [](void* freed) {
    std::this_thread::sleep_for(kLongEnough);
    EXPECT_FALSE(*static_cast<std::atomic<bool>*>(freed));
    rcu_default_domain().unlock();
    region();
  });
  std::atomic<bool> freed{false};
  std::thread([&] {
    rcu_default_domain().lock();
    pthread_setspecific(key, &freed);
    set_later(freed);
  }).join();
  rcu_barrier();
  EXPECT_TRUE(freed);
}

}  // namespace
}  // namespace gracetree::scenario
