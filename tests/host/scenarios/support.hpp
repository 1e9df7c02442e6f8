// Threads, processes and observers for tests that use only the public API.
#pragma once

#include <gtest/gtest.h>
#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "gracetree/gracetree.hpp"

namespace gracetree {
inline void PrintTo(Status status, std::ostream* out) { *out << to_string(status); }
inline void PrintTo(ThreadState state, std::ostream* out) { *out << to_string(state); }
inline void PrintTo(const Report& report, std::ostream* out) { *out << to_string(report); }
}  // namespace gracetree

namespace gracetree::scenario {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

inline constexpr auto kNamingLimit = 2s;    // promise 4
inline constexpr auto kPatience = 30s;      // for what must happen, with no promise of when
inline constexpr auto kLongEnough = 200ms;  // for what must not happen: thousands of grace periods' worth

bool eventually(const std::function<bool()>& condition, Clock::duration limit = kPatience);

// A thread with a processor. It sleeps between the steps that it is given, in whatever state they left it.
class Actor {
 public:
  using Step = std::function<void(Processor&)>;

  Actor(const Domain& domain, const std::string& name);
  ~Actor();

  void run(Step step);  // and waits for it
  void lock() { run(&Processor::lock); }
  void unlock() { run(&Processor::unlock); }
  int thread_id() const { return thread_id_; }
  pthread_t handle() { return thread_.native_handle(); }
  // The kernel's count, voluntary and not.
  long context_switches() const;

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  Step step_;
  bool stopping_ = false;
  int thread_id_ = 0;
  std::thread thread_;
};

// A forked process, killed at the end of the test. The body calls ready() once it is set up.
class Child {
 public:
  // Returns once the body has called ready() or ended. It exits with 1 if an expectation failed in it.
  explicit Child(const std::function<void(const std::function<void()>& ready)>& body);
  ~Child() { kill(); }
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;

  pid_t pid() const { return pid_; }
  void stop() const;
  void resume() const;
  void kill();
  int wait();  // the status, as from waitpid

  [[noreturn]] static void sleep_forever();

 private:
  pid_t pid_;
};

class Reports {
 public:
  void add(const Report& report);
  std::optional<Report> await(ReportKind kind, const std::string& name, Clock::time_point deadline);
  std::vector<Report> all();

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<Report> reports_;
};

// The object that tests publish. Numbers start at 1.
struct Version {
  std::uint64_t number;
  std::uint64_t complement = ~number;
};

// A test with a directory of its own for segments, and a record of its domain's reports and frees.
class DomainTest : public ::testing::Test {
 protected:
  static constexpr const char* kName = "test";
  static constexpr std::size_t kMaxVersions = 1 << 20;

  DomainTest();
  ~DomainTest() override;

  // Opens the test's domain with `options`, and records what this process sees of it.
  Domain open(Options options = {});
  // For a child process. It leaves housekeeping, and so all frees, to the test's own process.
  Domain open_as_guest() const;
  // A child that has a busy processor inside a section.
  Child child_in_section(const std::string& name) const;

  // Replaces the slot's block with the next version.
  Status publish(Processor& writer, Slot& slot, std::size_t bytes = sizeof(Version));
  // The check that a reader makes before its section ends.
  bool is_live(const Version* version) const;
  int times_freed(std::uint64_t number) const { return times_freed_[number]; }
  std::uint64_t published() const { return published_; }
  // Every version but the newest was freed exactly once, and nothing else is left in the heap.
  void expect_all_old_versions_freed(const Domain& domain);

  std::filesystem::path directory_;
  Reports reports_;

 private:
  std::vector<std::atomic<std::uint8_t>> times_freed_ = std::vector<std::atomic<std::uint8_t>>(kMaxVersions);
  std::atomic<std::uint64_t> published_{0};
};

}  // namespace gracetree::scenario
