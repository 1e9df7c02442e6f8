#include "flavour.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <memory>
#include <optional>
#include <vector>

namespace {

TEST(Urcu, EveryWaitLastsUntilTheReaderLeaves) {
  std::optional<HeldReader> reader(std::in_place);
  Counted counted;
  std::atomic<int> others{0};
  counted.retire();
  defer_rcu([](void* count) { ++*static_cast<std::atomic<int>*>(count); }, &others);
  const urcu_gp_poll_state state = start_poll_synchronize_rcu();
  std::thread waiter([&] {
    synchronize_rcu();
    ++others;
  });
  linger();
  EXPECT_EQ(counted.runs + others, 0);
  EXPECT_FALSE(poll_state_synchronize_rcu(state));
  reader.reset();
  waiter.join();
  rcu_barrier();
  EXPECT_EQ(counted.runs, 1);
  EXPECT_EQ(others, 2);
  EXPECT_TRUE(poll_state_synchronize_rcu(state));
}

TEST(Urcu, AFlavourHasThePollingCalls) {
  std::optional<HeldReader> reader(std::in_place);
  const urcu_gp_poll_state state = rcu_flavor.update_start_poll_synchronize_rcu();
  linger();
  EXPECT_FALSE(rcu_flavor.update_poll_state_synchronize_rcu(state));
  reader.reset();
  rcu_barrier();
  EXPECT_TRUE(rcu_flavor.update_poll_state_synchronize_rcu(state));
}

TEST(Urcu, EachThreadsCallbacksRunInOrderAndOneAtATime) {
  struct Item : rcu_head {
    long* next_number;
    long number;
  };
  static constexpr long kEach = 30'000;
  static long total;  // not atomic, so that overlapping callbacks are a race
  total = 0;
  std::vector<long> next(3);
  std::vector<std::thread> threads;
  threads.reserve(next.size());
  for (long& own : next) {
    threads.emplace_back([&own] {
      rcu_register_thread();
      for (long number = 0; number < kEach; ++number) {
        call_rcu(new Item{{}, &own, number}, [](rcu_head* head) {
          const std::unique_ptr<Item> item(static_cast<Item*>(head));
          if (*item->next_number == item->number) ++*item->next_number;
          ++total;
        });
        rcu_quiescent_state();
      }
      rcu_unregister_thread();
    });
  }
  for (std::thread& thread : threads) thread.join();
  rcu_barrier();
  EXPECT_EQ(next, std::vector<long>(3, kEach));
  EXPECT_EQ(total, 3 * kEach);
}

TEST(Urcu, ACallbackReadsAndWaitsForAGracePeriod) {
  struct Waiting : rcu_head {
    std::promise<bool> reading;
    std::promise<void> reader_is_in;
    std::atomic<bool> waited{false};
  } waiting;
  std::future<bool> reading = waiting.reading.get_future();
  call_rcu(&waiting, [](rcu_head* head) {
    auto& self = *static_cast<Waiting*>(head);
    const std::future<void> reader_is_in = self.reader_is_in.get_future();
    rcu_read_lock();
    self.reading.set_value(rcu_read_ongoing() != 0);
    rcu_read_unlock();
    reader_is_in.wait();
    synchronize_rcu();
    self.waited = true;
  });
  EXPECT_TRUE(reading.get());
  {
    const HeldReader reader;
    waiting.reader_is_in.set_value();
    linger();
    EXPECT_FALSE(waiting.waited);
  }
  rcu_barrier();
  EXPECT_TRUE(waiting.waited);
}

TEST(Urcu, ARegisteredThreadWaitsAndReadsAgain) {
  rcu_register_thread();
  Counted counted;
  counted.retire();
  synchronize_rcu();
  rcu_barrier();
  EXPECT_EQ(counted.runs, 1);
  rcu_read_lock();
  EXPECT_NE(rcu_read_ongoing(), 0);
  counted.retire();
  linger();
  EXPECT_EQ(counted.runs, 1);
  rcu_read_unlock();
  while (counted.runs == 1) rcu_quiescent_state();
  rcu_thread_offline();
  EXPECT_EQ(rcu_read_ongoing(), 0);
  rcu_unregister_thread();
}

TEST(Urcu, PointerCalls) {
  int one = 0;
  int two = 0;
  int* pointer = nullptr;
  rcu_assign_pointer(pointer, &one);
  EXPECT_EQ(rcu_cmpxchg_pointer(&pointer, &two, nullptr), &one);
  EXPECT_EQ(rcu_cmpxchg_pointer(&pointer, &one, &two), &one);
  EXPECT_EQ(rcu_xchg_pointer(&pointer, nullptr), &two);
  EXPECT_EQ(rcu_dereference(pointer), nullptr);
}

#ifndef QSBR
std::atomic<long> version;
std::atomic<long> freed_version;
std::atomic<long> handled;
std::atomic<long> early;

void read_version(int spins) {
  rcu_read_lock();
  const long seen = version;
  for (int spin = 0; spin < spins; ++spin) early += freed_version > seen ? 1 : 0;
  rcu_read_unlock();
}

TEST(Urcu, ASignalHandlerReadsWhereverItLands) {
  std::signal(SIGUSR1, [](int) {
    read_version(500);
    ++handled;
  });
  std::atomic<bool> stop{false};
  std::promise<void> registered;
  std::thread reader([&] {
    rcu_register_thread();
    registered.set_value();
    while (!stop) read_version(0);
  });
  registered.get_future().wait();
  const auto end = std::chrono::steady_clock::now() + std::chrono::milliseconds(300);
  while (handled == 0 || std::chrono::steady_clock::now() < end) {
    pthread_kill(reader.native_handle(), SIGUSR1);
    for (int round = 0; round < 20; ++round) {
      const long newest = ++version;
      synchronize_rcu();
      freed_version = newest;
    }
  }
  stop = true;
  reader.join();
  EXPECT_EQ(early, 0);
}
#endif

TEST(UrcuDefer, ACallDoesNotJoinARunWhoseGracePeriodHasBegun) {
  static std::atomic<long> last;
  const auto defer = [](long number) {
    defer_rcu([](void* given) { EXPECT_EQ(++last, *std::unique_ptr<long>(static_cast<long*>(given))); },
              new long(number));
  };
  for (long number = 1; number <= 1000; ++number) defer(number);  // so that runs have room
  rcu_defer_barrier();
  std::optional<HeldReader> earlier(std::in_place);
  defer(1001);
  linger();
  {
    const HeldReader later;
    defer(1002);
    earlier.reset();
    linger();
    EXPECT_LE(last, 1001);
  }
  rcu_defer_barrier();
  EXPECT_EQ(last, 1002);
}

}  // namespace
