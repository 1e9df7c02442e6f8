// <rte_rcu_qsbr.h> on gracetree, beside DPDK's own EAL and hash table.
#include <gmock/gmock.h>
#include <rte_eal.h>
#include <rte_errno.h>
#include <rte_hash.h>
#include <rte_rcu_qsbr.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <fstream>
#include <future>
#include <thread>

#include "gracetree/gracetree.hpp"

extern "C" int register_as_dpdk_does(rte_rcu_qsbr*, unsigned) __asm__("rte_rcu_qsbr_thread_register");

namespace gracetree {
namespace {

using namespace std::chrono_literals;

constexpr unsigned kIds = 128;
constexpr unsigned kManyIds = 1024;

class Dpdk : public testing::Test {
 protected:
  Dpdk() { EXPECT_EQ(rte_rcu_qsbr_init(v, kIds), 0); }

  static void start_eal() {
    static const int result = [] {
      std::vector<std::string> words{"test",
                                     "--no-huge",
                                     "--no-pci",
                                     "--no-shconf",
                                     "--no-telemetry",
                                     "-m64",
                                     "--lcores=0@" + std::to_string(sched_getcpu())};
      std::vector<char*> pointers(words.size() + 1);
      std::ranges::transform(words, pointers.begin(), [](std::string& word) { return word.data(); });
      return std::async([&] { return rte_eal_init(static_cast<int>(words.size()), pointers.data()); }).get();
    }();
    ASSERT_GE(result, 0);
  }

  void go_online(unsigned id) const {
    ASSERT_EQ(rte_rcu_qsbr_thread_register(v, id), 0);
    rte_rcu_qsbr_thread_online(v, id);
  }
  bool is_over(std::uint64_t token) const { return rte_rcu_qsbr_check(v, token, false) == 1; }

  rte_rcu_qsbr* const v =
      static_cast<rte_rcu_qsbr*>(mmap(nullptr, rte_rcu_qsbr_get_memsize(kManyIds), PROT_READ | PROT_WRITE,
                                      MAP_SHARED | MAP_ANONYMOUS, -1, 0));
};

TEST_F(Dpdk, ATokenIsOverOnceEachOnlineIdHasReportedOrGoneOffline) {
  for (int round = 0; round < 5; ++round) {
    for (unsigned id = 0; id < kIds; ++id) {
      go_online(id);
      rte_rcu_qsbr_thread_offline(v, id);
      rte_rcu_qsbr_thread_online(v, id);
    }
    const std::uint64_t token = rte_rcu_qsbr_start(v);
    for (unsigned id = 0; id < kIds; ++id) {
      ASSERT_FALSE(is_over(token));
      id % 2 == 0 ? rte_rcu_qsbr_quiescent(v, id) : rte_rcu_qsbr_thread_offline(v, id);
    }
    ASSERT_TRUE(is_over(token));
  }
}

TEST_F(Dpdk, OneCheckSeesAnyNumberOfIdsThatHaveJustGoneOffline) {
  ASSERT_EQ(rte_rcu_qsbr_init(v, kManyIds), 0);
  for (unsigned id = 0; id < kManyIds; ++id) {
    ASSERT_EQ(rte_rcu_qsbr_thread_register(v, id), 0);
    for (int i = 0; i < 10; ++i) {  // so that it lingers
      rte_rcu_qsbr_thread_online(v, id);
      rte_rcu_qsbr_thread_offline(v, id);
    }
  }
  EXPECT_TRUE(is_over(rte_rcu_qsbr_start(v)));
}

TEST_F(Dpdk, AWriterThatHasOnlyStartedATokenNamesAStoppedProcesssLcore) {
  const pid_t child = fork();
  if (child == 0) {
    go_online(1);
    raise(SIGSTOP);
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  rte_rcu_qsbr_start(v);
  Options passive{.create = false};
  passive.housekeeping = false;
  const Domain observer = Domain::open(v->domain_name, passive);
  for (int i = 0; i < 2000 && observer.counters().stalls == 0; ++i) std::this_thread::sleep_for(10ms);
  EXPECT_EQ(observer.counters().stalls, 1U);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST_F(Dpdk, AnIdStaysOnlineAfterItsThreadHasEnded) {
  std::thread([&] { go_online(3); }).join();
  const std::uint64_t token = rte_rcu_qsbr_start(v);
  for (int i = 0; i < 70; ++i, std::this_thread::sleep_for(10ms)) ASSERT_FALSE(is_over(token));
  rte_rcu_qsbr_synchronize(v, 3);
  EXPECT_TRUE(is_over(token));
}

TEST_F(Dpdk, AStalledLcoreIsNamedWithItsThread) {
  std::promise<Report> named;
  ASSERT_EQ(rte_rcu_qsbr_thread_register(v, 7), 0);
  const Domain watcher = Domain::open(
      v->domain_name, {.create = false, .on_report = [&](const Report& report) { named.set_value(report); }});
  go_online(7);
  const Report report = named.get_future().get();
  EXPECT_EQ(report.kind, ReportKind::stall);
  EXPECT_EQ(report.name, "lcore-7");
  EXPECT_EQ(report.thread, gettid());
}

TEST_F(Dpdk, AnotherProcesssReaderHoldsATokenUntilItIsKilled) {
  const pid_t child = fork();
  if (child == 0) {
    go_online(1);
    raise(SIGSTOP);
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  const std::uint64_t token = rte_rcu_qsbr_start(v);
  EXPECT_FALSE(is_over(token));
  kill(child, SIGKILL);
  EXPECT_EQ(rte_rcu_qsbr_check(v, token, true), 1);
  waitpid(child, nullptr, 0);
}

TEST_F(Dpdk, AnIdThatItsProcessRegisteredWhileOnlineHoldsATokenUntilThatIsKilled) {
  const pid_t child = fork();
  if (child == 0) {
    rte_rcu_qsbr_thread_online(v, 1);
    rte_rcu_qsbr_thread_register(v, 1);
    raise(SIGSTOP);
    _exit(0);
  }
  ASSERT_EQ(waitpid(child, nullptr, WUNTRACED), child);
  const std::uint64_t token = rte_rcu_qsbr_start(v);
  EXPECT_FALSE(is_over(token));
  kill(child, SIGKILL);
  EXPECT_EQ(rte_rcu_qsbr_check(v, token, true), 1);
  waitpid(child, nullptr, 0);
  ASSERT_EQ(rte_rcu_qsbr_thread_unregister(v, 1), 0);
  ASSERT_EQ(rte_rcu_qsbr_thread_register(v, 1), 0);
  EXPECT_TRUE(is_over(rte_rcu_qsbr_start(v)));
}

TEST_F(Dpdk, AnIdThatWasRegisteredWhileOnlineIsNamedIfItStalls) {
  rte_rcu_qsbr_thread_online(v, 1);
  ASSERT_EQ(rte_rcu_qsbr_thread_register(v, 1), 0);
  const std::uint64_t token = rte_rcu_qsbr_start(v);
  Options passive{.create = false};
  passive.housekeeping = false;
  const Domain observer = Domain::open(v->domain_name, passive);
  for (int i = 0; i < 2000 && observer.counters().stalls == 0; ++i, std::this_thread::sleep_for(10ms))
    ASSERT_FALSE(is_over(token));
  EXPECT_EQ(observer.counters().stalls, 1U);
  rte_rcu_qsbr_thread_offline(v, 1);
  EXPECT_TRUE(is_over(token));
}

// Every order of six calls on one id, beside DPDK's rule.
TEST_F(Dpdk, ATokenWaitsForAnIdExactlyIfItIsRegisteredAndOnline) {
  constexpr unsigned kCalls = 5;
  constexpr unsigned kOrders = kCalls * kCalls * kCalls * kCalls * kCalls * kCalls;
  bool registered = false;
  bool online = false;
  for (unsigned order = kOrders; order < 2 * kOrders; ++order) {
    for (unsigned rest = order; rest >= kCalls; rest /= kCalls) {
      const unsigned call = rest % kCalls;
      if (call == 0) rte_rcu_qsbr_thread_register(v, 2);
      if (call == 1) rte_rcu_qsbr_thread_unregister(v, 2);
      if (call == 2) rte_rcu_qsbr_thread_offline(v, 2);
      if (call == 3) rte_rcu_qsbr_thread_online(v, 2);
      if (call == 4) rte_rcu_qsbr_quiescent(v, 2);
      if (call <= 1) registered = call == 0;
      if (call >= 2) online = call > 2;
      ASSERT_EQ(is_over(rte_rcu_qsbr_start(v)), !(registered && online)) << order << " " << rest;
    }
  }
  rte_rcu_qsbr_thread_offline(v, 2);
}

// Otherwise the next process to give the domain up would not be the last, and its name would stay.
TEST_F(Dpdk, ADomainIsClosedByTheEndOfTheCallThatGivesItUp) {
  const auto is_mapped = [](const struct stat& file) {
    const std::string inode = ' ' + std::to_string(file.st_ino) + ' ';
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);) {
      if (line.find(inode) != std::string::npos && line.find("/dev/shm/") != std::string::npos) return true;
    }
    return false;
  };
  for (int round = 0; round < 200; ++round) {
    go_online(0);
    struct stat file {};
    ASSERT_EQ(stat((std::string("/dev/shm/gracetree.") + v->domain_name).c_str(), &file), 0);
    ASSERT_TRUE(is_mapped(file));
    ASSERT_EQ(rte_rcu_qsbr_init(v, kIds), 0);
    ASSERT_FALSE(is_mapped(file)) << round;
  }
}

TEST_F(Dpdk, AProcessThatCannotFindTheDomainIsRefused) {
  go_online(1);
  Domain::remove(v->domain_name);
  EXPECT_EXIT(_exit(rte_rcu_qsbr_thread_register(v, 0)), testing::ExitedWithCode(1), "there is no domain");
}

TEST_F(Dpdk, AReaderThatWasCompiledWithDpdksHeaderEndsTheProgram) {
  EXPECT_DEATH(register_as_dpdk_does(v, 0), "compiled with DPDK's own");
}

TEST_F(Dpdk, ADeferQueueWithSeveralWritersFreesEachEntryOnceAndNoneEarly) {
  start_eal();
  constexpr unsigned kWriters = 3;
  constexpr unsigned kEach = 3000;
  static std::array<std::atomic<int>, kWriters * kEach + 1> frees;
  const rte_rcu_qsbr_dq_parameters parameters{
      .name = "queue",
      .size = 1000,
      .esize = 4,
      .trigger_reclaim_limit = 8,
      .max_reclaim_size = 4,
      .free_fn = [](void*, void* entry, unsigned) { ++frees[*static_cast<unsigned*>(entry)]; },
      .v = v};
  rte_rcu_qsbr_dq* const queue = rte_rcu_qsbr_dq_create(&parameters);
  std::atomic<unsigned> current{0};
  std::atomic<unsigned> made{0};
  go_online(0);
  {
    const std::jthread reader([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); rte_rcu_qsbr_quiescent(v, 0)) {
        const unsigned held = current;
        std::this_thread::yield();
        EXPECT_EQ(frees[held], 0);
      }
    });
    std::array<std::jthread, kWriters> writers;
    for (std::jthread& writer : writers) {
      writer = std::jthread([&] {
        for (unsigned i = 0; i < kEach; ++i) {
          unsigned old = current.exchange(++made);
          while (rte_rcu_qsbr_dq_enqueue(queue, &old) != 0) EXPECT_EQ(rte_errno, ENOSPC);
        }
      });
    }
  }
  rte_rcu_qsbr_synchronize(v, 0);
  unsigned last = current;
  ASSERT_EQ(rte_rcu_qsbr_dq_enqueue(queue, &last), 0);
  ASSERT_EQ(rte_rcu_qsbr_dq_delete(queue), 1);
  EXPECT_EQ(rte_errno, EAGAIN);
  rte_rcu_qsbr_synchronize(v, 0);
  EXPECT_EQ(rte_rcu_qsbr_dq_delete(queue), 0);
  EXPECT_TRUE(std::ranges::all_of(frees, [](const std::atomic<int>& count) { return count == 1; }));
}

TEST_F(Dpdk, DpdksHashTableKeepsADeletedKeysSlotWhileAReaderMayHoldIt) {
  start_eal();
  const rte_hash_parameters parameters{
      .name = "table", .entries = 8, .key_len = 4, .extra_flag = RTE_HASH_EXTRA_FLAGS_RW_CONCURRENCY_LF};
  rte_hash* const table = rte_hash_create(&parameters);
  rte_hash_rcu_config config{.v = v, .mode = RTE_HASH_QSBR_MODE_DQ};
  ASSERT_EQ(rte_hash_rcu_qsbr_add(table, &config), 0);
  unsigned key = 0;
  while (rte_hash_add_key(table, &key) >= 0) ++key;
  go_online(0);
  const unsigned deleted = 0;
  ASSERT_GE(rte_hash_del_key(table, &deleted), 0);
  EXPECT_EQ(rte_hash_add_key(table, &key), -ENOSPC);
  rte_rcu_qsbr_synchronize(v, 0);
  EXPECT_GE(rte_hash_add_key(table, &key), 0);
  rte_hash_free(table);
}

}  // namespace
}  // namespace gracetree
