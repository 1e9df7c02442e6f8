// The calls that choose which thread runs a callback.
#include <gtest/gtest.h>
#include <sched.h>

#include <cerrno>
#include <filesystem>
#include <vector>

#include "flavour.hpp"

namespace {

// Notes where it ran.
struct Witness : rcu_head {
  pthread_t thread{};
  int id = 0;
  int core = -1;
  void retire() {
    call_rcu(this, [](rcu_head* head) {
      auto& self = *static_cast<Witness*>(head);
      self.thread = pthread_self();
      self.id = gettid();
      self.core = sched_getcpu();
    });
  }
};

Witness run_one() {
  Witness witness;
  witness.retire();
  rcu_barrier();
  return witness;
}

TEST(UrcuHelpers, TheThreadsComesBeforeTheCoresAndThatBeforeTheDefault) {
  std::thread([] {
    const int core = sched_getcpu();
    cpu_set_t only{};
    CPU_SET(core, &only);
    ASSERT_EQ(sched_setaffinity(0, sizeof only, &only), 0);
    const pthread_t fallback = get_call_rcu_thread(get_default_call_rcu_data());
    EXPECT_EQ(get_cpu_call_rcu_data(core), nullptr);
    EXPECT_EQ(run_one().thread, fallback);

    ASSERT_EQ(create_all_cpu_call_rcu_data(0), 0);
    EXPECT_EQ(get_call_rcu_data(), get_cpu_call_rcu_data(core));
    const Witness of_core = run_one();
    EXPECT_EQ(of_core.thread, get_call_rcu_thread(get_cpu_call_rcu_data(core)));
    EXPECT_NE(of_core.thread, fallback);
    EXPECT_EQ(of_core.core, core);

    call_rcu_data* own = create_call_rcu_data(URCU_CALL_RCU_RT, -1);
    set_thread_call_rcu_data(own);
    EXPECT_EQ(get_call_rcu_data(), own);
    EXPECT_EQ(run_one().thread, get_call_rcu_thread(own));
    EXPECT_NE(get_call_rcu_thread(own), of_core.thread);
    EXPECT_EQ(set_cpu_call_rcu_data(core, own), -EEXIST);
    EXPECT_EQ(set_cpu_call_rcu_data(-1, own), -EINVAL);
    EXPECT_EQ(set_cpu_call_rcu_data(1 << 20, own), -EINVAL);

    // As in liburcu, a program that has asked for a helper's thread joins it.
    const pthread_t of_thread = get_call_rcu_thread(own);
    set_thread_call_rcu_data(nullptr);
    call_rcu_data_free(own);
    free_all_cpu_call_rcu_data();
    EXPECT_EQ(pthread_join(of_thread, nullptr), 0);
    EXPECT_EQ(pthread_join(of_core.thread, nullptr), 0);
    EXPECT_EQ(get_cpu_call_rcu_data(core), nullptr);
    EXPECT_EQ(run_one().thread, fallback);
  }).join();
}

TEST(UrcuHelpers, ASlowCallbackDelaysNoOtherHelper) {
  struct Slow : rcu_head {
    Counted other;
  } slow;
  call_rcu(&slow, [](rcu_head* head) {
    rcu_thread_offline();
    while (static_cast<Slow*>(head)->other.runs == 0) linger();
    rcu_thread_online();
  });
  call_rcu_data* own = create_call_rcu_data(0, -1);
  set_thread_call_rcu_data(own);
  slow.other.retire();
  rcu_barrier();
  EXPECT_EQ(slow.other.runs, 1);
  set_thread_call_rcu_data(nullptr);
  call_rcu_data_free(own);
}

TEST(UrcuHelpers, AFreedOneRunsWhatItHoldsAfterAGracePeriodAndEnds) {
  call_rcu_data* own = create_call_rcu_data(0, -1);
  Witness witness;
  Counted item;
  {
    const HeldReader reader;
    set_thread_call_rcu_data(own);
    witness.retire();
    item.retire();
    set_thread_call_rcu_data(nullptr);
    call_rcu_data_free(own);
    call_rcu_data_free(get_default_call_rcu_data());
    call_rcu_data_free(nullptr);
    linger();
    EXPECT_EQ(item.runs, 0);
  }
  rcu_barrier();
  EXPECT_EQ(item.runs, 1);
  while (std::filesystem::exists("/proc/self/task/" + std::to_string(witness.id))) linger();
  EXPECT_NE(run_one().id, witness.id);
}

TEST(UrcuHelpers, EachCallbackRunsOnceWhileHelpersComeAndGo) {
  std::vector<Counted> items(3000);
  {
    std::vector<std::jthread> threads;
    for (std::size_t first = 0; first < 3; ++first) {
      threads.emplace_back([&, first] {
        for (std::size_t i = first; i < items.size(); i += 3) {
          if (first == 0 && i % 100 == 0)
            i % 200 == 0 ? void(create_all_cpu_call_rcu_data(0)) : free_all_cpu_call_rcu_data();
          call_rcu_data* own = i % 20 == 1 ? create_call_rcu_data(0, -1) : nullptr;
          set_thread_call_rcu_data(own);
          items[i].retire();
          call_rcu_data_free(own);
        }
      });
    }
  }
  free_all_cpu_call_rcu_data();
  rcu_barrier();
  for (const Counted& item : items) ASSERT_EQ(item.runs, 1);
}

}  // namespace
