// What the cases on the read side share.
#pragma once

#include <sched.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <gracetree/gracetree.hpp>
#include <string>
#include <thread>
#include <vector>

using namespace std::chrono_literals;

inline long now_us() { return std::chrono::steady_clock::now().time_since_epoch() / 1us; }
inline void spin_us(long length) {
  for (const long begin = now_us(); now_us() - begin < length;) {
  }
}
inline bool control() {
  const char* value = std::getenv("CONTROL");
  return value != nullptr && std::strcmp(value, "1") == 0;
}
[[noreturn]] inline void set_up_failed(const char* why) {
  std::printf("set-up failed: %s\n", why);
  std::fflush(stdout);
  _exit(2);
}
// Zeroed memory that children of fork() share.
template <class T>
T& shared() {
  void* memory = mmap(nullptr, sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) set_up_failed("mmap");
  return *static_cast<T*>(memory);
}
inline std::vector<int> own_cores() {
  cpu_set_t set;
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}
inline void run_on(const std::vector<int>& cores) {
  cpu_set_t set;
  CPU_ZERO(&set);
  for (const int core : cores) CPU_SET(core, &set);
  if (sched_setaffinity(0, sizeof set, &set) != 0) set_up_failed("sched_setaffinity");
}
// A child process that ends with its parent.
template <class Body>
pid_t spawn(Body body) {
  std::fflush(stdout);
  const pid_t child = fork();
  if (child < 0) set_up_failed("fork");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  body();
  std::fflush(stdout);
  _exit(0);
}
inline void end_all(const std::vector<pid_t>& children) {
  for (const pid_t child : children) kill(child, SIGKILL);
  for (const pid_t child : children) waitpid(child, nullptr, 0);
}
[[noreturn]] inline void finish(bool bug) {
  std::fflush(stdout);
  _exit(bug ? 1 : 0);
}
