// A program that this one started and is responsible for.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "harness/runner/clock.hpp"

namespace gracetree::workload {

std::filesystem::path this_program();

// The child is in a process group of its own, so that Ctrl-C reaches only the parent. It is killed when this
// object is destroyed, and when the thread that started it ends.
class ChildProcess {
 public:
  struct Options {
    std::vector<int> cores;    // empty: the calling thread's
    int output = -1;           // a descriptor for its standard output; by default it joins standard error
    int errors = -1;           // a descriptor for its standard error
    bool own_session = false;  // see SharedSession
  };

  ChildProcess(const std::vector<std::string>& command, const Options& options);
  // Takes charge of a child that was started some other way.
  explicit ChildProcess(pid_t pid) : pid_(pid) {}
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t pid() const { return pid_; }
  void signal(int number) const;
  // Sends SIGSTOP, and returns once every thread has stopped or the child has ended.
  void stop() const;

  // The wait status, once the child has ended.
  std::optional<int> poll();
  std::optional<int> wait_until(Time deadline);

 private:
  pid_t pid_ = 0;
  std::optional<int> status_;
};

// Starts children in one session that is not the parent's.
//
// Linux shares time between sessions first, and spreads a session's share over the cores by its load on each.
// So a thread in the same session as thousands of busy ones loses its core to any other session; but a yield
// gives way only within a session. A session can only be inherited, so its leader forks for the parent.
class SharedSession {
 public:
  SharedSession(const std::vector<std::vector<std::string>>& commands, const ChildProcess::Options& options);
  SharedSession(const SharedSession&) = delete;
  SharedSession& operator=(const SharedSession&) = delete;
  ~SharedSession();

  std::unique_ptr<ChildProcess> start(std::size_t command);

 private:
  int socket_ = -1;
  std::optional<ChildProcess> leader_;
};

// "exited with code 3", "was killed by signal 11 (Segmentation fault)".
std::string describe_status(int status);

}  // namespace gracetree::workload
