// What belongs to a whole process: fork(), and the environment.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <gracetree/domain.hpp>
#include <gracetree/rcu.hpp>
#include <latch>

#include "flavour.hpp"
#include "host/read/cores.hpp"

namespace {

using gracetree::Domain;

// The child has a default domain of its own, for which it reads the environment again.
void in_child(
    const std::function<void()>& body, const std::function<void()>& in_parent = [] {}) {
  std::fflush(nullptr);
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    body();
    std::fflush(nullptr);
    _exit(testing::Test::HasFailure() ? 1 : 0);
  }
  in_parent();
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
}

Domain look_at(const std::string& name) {
  return Domain::open(name, {.create = false, .housekeeping = false});
}

// With a wrong count the thread would take no turns, or take them inside another section.
#ifdef QSBR
constexpr int kOnline = 1;
#else
constexpr int kOnline = 0;
#endif

TEST(UrcuProcess, GoingOfflineAndOnlineMakesNoSystemCall) {
  in_child([] {
    rcu_register_thread();
    // Some machines cannot tell the time or the core without the kernel.
    std::array<sock_filter, 6> rules{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_exit_group, 3, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clock_gettime, 2, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getcpu, 1, 0),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                                      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{rules.size(), rules.data()};
    ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
    for (int i = 0; i < 1000; ++i) {
      rcu_thread_offline();
      rcu_thread_online();
    }
    syscall(SYS_exit_group, 0);
  });
}

TEST(UrcuFork, TheChildCountsItsOwnBusyProcessors) {
  in_child([] {
    rcu_register_thread();
    ASSERT_EQ(gracetree::host::busy_in_thread, kOnline);
    in_child([] {
      EXPECT_EQ(gracetree::host::busy_in_thread, 0);  // it has no processor until its first call
      rcu_quiescent_state();
      EXPECT_EQ(gracetree::host::busy_in_thread, kOnline);
      rcu_thread_offline();
      EXPECT_EQ(gracetree::host::busy_in_thread, 0);
    });
    in_child([] {
      rcu_thread_offline();
      EXPECT_EQ(gracetree::host::busy_in_thread, 0);
    });
  });
}

TEST(UrcuFork, WithTheHooksBothRunThePendingCallbacks) {
  Counted taken;
  Counted queued;
  {
    const HeldReader reader;
    taken.retire();
    linger();
    queued.retire();
    call_rcu_before_fork();
    in_child(
        [&] {
          call_rcu_after_fork_child();
          rcu_barrier();
          EXPECT_EQ(taken.runs, 1);
          EXPECT_EQ(queued.runs, 1);
        },
        call_rcu_after_fork_parent);
  }
  rcu_barrier();
  EXPECT_EQ(taken.runs, 1);
  EXPECT_EQ(queued.runs, 1);
}

TEST(UrcuFork, TheChildKeepsItsSectionAndWithoutTheHooksNoCallback) {
  Counted parents;
  rcu_register_thread();
  rcu_read_lock();
  parents.retire();
  linger();
  in_child([&] {
    Counted childs;
    childs.retire();
    linger();
    EXPECT_EQ(childs.runs, 0);
    rcu_read_unlock();
    rcu_barrier();
    EXPECT_EQ(childs.runs, 1);
    EXPECT_EQ(parents.runs, 0);
  });
  rcu_read_unlock();
  rcu_barrier();
  rcu_unregister_thread();
  EXPECT_EQ(parents.runs, 1);
}

TEST(UrcuEnvironment, TheNameShowsReadersAndIsNeverShared) {
  const std::string name = "urcu-test-" + std::to_string(getpid());
  for (int life = 0; life < 2; ++life) {  // the second finds the file that the first left
    in_child([&] {
      setenv("GRACETREE_DOMAIN", name.c_str(), 1);
      const HeldReader reader;
      const auto readers = look_at(name).readers();
      ASSERT_EQ(readers.size(), 1U);
      EXPECT_EQ(readers[0].name, "held");
      in_child([&] {
        synchronize_rcu();
        EXPECT_TRUE(Domain::remove(name + "." + std::to_string(getpid())));
      });
    });
  }
  EXPECT_TRUE(Domain::remove(name));
}

TEST(UrcuEnvironment, TheNameShowsPendingCallbacksAndDeleters) {
  const std::string name = "urcu-pending-" + std::to_string(getpid());
  in_child([&] {
    setenv("GRACETREE_DOMAIN", name.c_str(), 1);
    const auto await_count = [&](std::uint64_t count) {
      while (look_at(name).snapshot().pending_callbacks != count) linger();
    };
    std::array<Counted, 3> items;
    {
      const HeldReader reader;
      for (Counted& item : items) item.retire();
      await_count(3);
      gracetree::rcu_retire(new int);
      await_count(4);
    }
    await_count(0);
  });
  Domain::remove(name);
}

TEST(UrcuFork, TheChildRunsEveryHelpersCallbacksAndKeepsOnlyTheDefault) {
  call_rcu_data* helper = create_call_rcu_data(0, -1);
  set_thread_call_rcu_data(helper);
  Counted item;
  {
    const HeldReader reader;
    item.retire();
    call_rcu_before_fork();
    in_child(
        [&] {
          call_rcu_after_fork_child();
          EXPECT_EQ(get_call_rcu_data(), get_default_call_rcu_data());
          rcu_barrier();
          EXPECT_EQ(item.runs, 1);
        },
        call_rcu_after_fork_parent);
  }
  set_thread_call_rcu_data(nullptr);
  call_rcu_data_free(helper);
  rcu_barrier();
  EXPECT_EQ(item.runs, 1);
}

TEST(UrcuEnvironment, ThreadsThatStartTogetherAgreeOnTheName) {
  const std::string name = "urcu-race-" + std::to_string(getpid());
  for (int life = 0; life < 20; ++life) {
    in_child([&] {
      setenv("GRACETREE_DOMAIN", name.c_str(), 1);
      {
        std::latch start(6);
        std::array<std::jthread, 6> threads;
        for (std::jthread& thread : threads) {
          thread = std::jthread([&] {
            start.arrive_and_wait();
            synchronize_rcu();
          });
        }
      }
      const HeldReader reader;
      EXPECT_EQ(look_at(name).readers().size(), 1U);
      EXPECT_FALSE(Domain::remove(name + "." + std::to_string(getpid())));
    });
  }
  Domain::remove(name);
}

TEST(UrcuEnvironment, ADomainWithDataIsLeftAlone) {
  const std::string name = "urcu-data-" + std::to_string(getpid());
  const gracetree::DomainId id = Domain::open(name).id();
  in_child([&] {
    setenv("GRACETREE_DOMAIN", name.c_str(), 1);
    synchronize_rcu();
    EXPECT_TRUE(Domain::remove(name + "." + std::to_string(getpid())));
  });
  EXPECT_EQ(look_at(name).id(), id);
  Domain::remove(name);
}

TEST(UrcuEnvironment, CallbacksRunOnTheHousekeepingCores) {
  in_child([] {
    const int core = sched_getcpu();
    setenv("GRACETREE_HOUSEKEEPING_CORES", std::to_string(core).c_str(), 1);
    cpu_set_t cores;
    pthread_getaffinity_np(get_call_rcu_thread(get_default_call_rcu_data()), sizeof cores, &cores);
    EXPECT_EQ(CPU_COUNT(&cores), 1);
    EXPECT_TRUE(CPU_ISSET(core, &cores));
  });
}

TEST(UrcuEnvironment, ACoresNumberWithALeadingZeroIsDecimal) {
  in_child([] {
    setenv("GRACETREE_HOUSEKEEPING_CORES", "001000", 1);
    testing::internal::CaptureStderr();
    synchronize_rcu();
    EXPECT_NE(testing::internal::GetCapturedStderr().find(" 1000"), std::string::npos);
  });
}

TEST(UrcuEnvironment, PastTheCapACallIsHeldAndNotRefused) {
  in_child([] {
    setenv("GRACETREE_RETIRED_LIMIT", "256", 1);
    std::array<Counted, 5> items;
    {
      const HeldReader reader;
      const auto begin = std::chrono::steady_clock::now();
      for (Counted& item : items) item.retire();
      EXPECT_GE(std::chrono::steady_clock::now() - begin, std::chrono::seconds(1));
    }
    rcu_barrier();
    for (const Counted& item : items) EXPECT_EQ(item.runs, 1);
  });
}

TEST(UrcuEnvironment, ABadValueIsNamedAndIgnored) {
  using Setting = std::pair<const char*, const char*>;
  for (const Setting& setting :
       {Setting{"GRACETREE_DOMAIN", "a/b"}, Setting{"GRACETREE_RETIRED_LIMIT", "1G"},
        Setting{"GRACETREE_HOUSEKEEPING_CORES", "0-"}, Setting{"GRACETREE_HOUSEKEEPING_CORES", "8000"}}) {
    in_child([&] {
      setenv(setting.first, setting.second, 1);
      testing::internal::CaptureStderr();
      synchronize_rcu();
      EXPECT_NE(testing::internal::GetCapturedStderr().find(setting.first), std::string::npos);
    });
  }
}

}  // namespace
