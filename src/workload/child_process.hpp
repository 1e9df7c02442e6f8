// A program that this one started and is responsible for.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "workload/clock.hpp"

namespace gracetree::workload {

std::filesystem::path this_program();

// The child is in a process group of its own, so that Ctrl-C reaches only the parent. It is killed when this
// object is destroyed, and when the thread that started it ends.
class ChildProcess {
 public:
  struct Options {
    std::vector<int> cores;  // empty: the calling thread's
    int output = -1;         // a descriptor for its standard output; by default it joins standard error
    int errors = -1;         // a descriptor for its standard error
    // Linux shares time between sessions first, and spreads a session's share over the cores by its load on
    // each. So one thread in a session with thousands of busy ones loses its core to any other session.
    bool own_session = false;
  };

  ChildProcess(const std::vector<std::string>& command, const Options& options);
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

// "exited with code 3", "was killed by signal 11 (Segmentation fault)".
std::string describe_status(int status);

}  // namespace gracetree::workload
