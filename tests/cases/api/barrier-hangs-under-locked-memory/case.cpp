// An ordinary user's program locks its future memory under the usual limit of 8 MiB, which has no room for a
// thread's stack. Its deleters must run, with as much stack as ever. The stacks of threads that have ended
// must be given back, and the process must end with its last thread. The control does not lock.
#include "case.hpp"

#include <sys/resource.h>

#include <fstream>
#include <gracetree/rcu.hpp>

static std::atomic<int> ran{0};

static void retire(std::chrono::milliseconds takes) {
  gracetree::rcu_retire(new int, [takes](int* object) {
    volatile char deep[4 << 20];
    for (std::size_t at = sizeof deep; at > 0; at -= 4096) deep[at - 1] = 1;
    std::this_thread::sleep_for(takes);
    delete object;
    ++ran;
  });
}

static long stacks() {
  std::ifstream maps("/proc/self/maps");
  long count = 0;
  for (std::string line; std::getline(maps, line);) {
    unsigned long first = 0, end = 0;
    count += std::sscanf(line.c_str(), "%lx-%lx", &first, &end) == 2 && end - first == 8 << 20;
  }
  return count;
}

int main() {
  const rlimit usual{8 << 20, 8 << 20};
  if (setrlimit(RLIMIT_MEMLOCK, &usual) != 0 || setuid(65534) != 0) set_up_failed("limits");
  if (!control() && mlockall(MCL_FUTURE) != 0) set_up_failed("mlockall");
  // A slow deleter costs the pool a thread, which it replaces.
  constexpr int kRounds = 40;
  for (int round = 0; round < kRounds; ++round) {
    retire(20ms);
    gracetree::rcu_barrier();
  }
  if (ran != kRounds || stacks() > kRounds / 2) {
    std::printf("BUG: %d deleters of %d ran, and %ld stacks are left\n", ran.load(), kRounds, stacks());
    finish(true);
  }
  retire(100ms);
  std::atexit([] {
    std::puts(ran > kRounds ? "right: every deleter ran" : "BUG: the last deleter did not run");
    finish(ran <= kRounds);
  });
  pthread_exit(nullptr);
}
