// A host's reader, writer and watcher processes, by their numbers in the Plan.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "harness/runner/board.hpp"
#include "harness/runner/check_stream.hpp"
#include "harness/runner/child_process.hpp"

namespace gracetree::workload {

// The hidden command by which a program starts itself as a reader or writer process.
inline constexpr const char* kWorkerCommand = "run-worker";

class WorkerProcesses {
 public:
  // `session` is null with --check inline.
  WorkerProcesses(const Board& board, check::Session* session);

  void start(std::uint32_t process);
  // Started, with all its threads ready, and neither paused nor killed.
  bool running(std::uint32_t process) const;
  void pause(std::uint32_t process);
  void resume(std::uint32_t process);
  void kill(std::uint32_t process);
  // Whether a killed process has gone, so that it can be started again.
  bool reap(std::uint32_t process);
  void kill_all();

  // A sentence for a process that has ended without being told to, if there is one.
  std::optional<std::string> find_casualty();
  // Waits for the processes to obey kExiting. Returns a sentence for each that fails to.
  std::vector<std::string> await_exits();

  // CPU time of the threads that the tracker started: in one process as it is now, and in all there have
  // been.
  Duration housekeeping_time(std::uint32_t process);
  Duration housekeeping_time();
  std::uint64_t private_memory() const;
  // How many threads that had replaced or freed were killed. Each may have left a count off by one.
  std::uint64_t counting_threads_killed() const { return counting_threads_killed_; }

 private:
  enum class State : std::uint8_t { kAbsent, kStarted, kPaused, kKilled };
  struct Member {
    State state = State::kAbsent;
    std::unique_ptr<ChildProcess> child;
    std::map<pid_t, Duration> housekeepers;
  };

  std::unique_ptr<ChildProcess> start_worker(std::uint32_t process);
  void disturb_processors(std::uint32_t process);
  std::vector<pid_t> harness_threads(std::uint32_t process) const;

  const Board& board_;
  check::Session* session_;
  std::optional<SharedSession> readers_session_;
  std::vector<Member> members_;
  Duration housekeeping_of_the_dead_{};
  std::uint64_t counting_threads_killed_ = 0;
};

}  // namespace gracetree::workload
