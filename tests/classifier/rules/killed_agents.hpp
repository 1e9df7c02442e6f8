// Runs a replica in a process of its own, and kills that at random moments.
#pragma once

#include <csignal>
#include <thread>

#include "member.hpp"

namespace gracetree::classifier {

struct Progress {
  std::atomic<std::uint64_t> position;
  std::atomic<std::uint64_t> verdicts[2];  // a digest of those up to an even position, and an odd one
};

inline std::uint64_t digest(std::uint64_t before, const Verdict& verdict) {
  return mix(before + verdict.cause) + verdict.value;
}

inline Progress& progress_in(const Domain& domain) {
  return *reinterpret_cast<Progress*>(domain.region("progress", sizeof(Progress)).data());
}

// Gives the domain, after a last agent has made one more record.
template <typename Serve>
Domain kill_agents(Serve serve) {
  const std::string name = "rules-crash-" + std::to_string(getpid());
  Options without_threads = small_options();
  without_threads.housekeeping = false;
  const Domain domain = Domain::open(name, without_threads);
  Progress& progress = progress_in(domain);
  Crowd crowd(1);
  for (int round = 0; round < 200 && !testing::Test::HasFailure(); ++round) {
    const std::uint64_t before = progress.position;
    const pid_t agent = fork();
    if (agent == 0) {
      serve(Domain::open(name, small_options()), progress, UINT64_MAX);
      _exit(0);
    }
    int status = 0;
    while (progress.position == before && waitpid(agent, &status, WNOHANG) == 0) std::this_thread::yield();
    std::this_thread::sleep_for(std::chrono::microseconds(crowd.below(round % 2 == 0 ? 300 : 5000)));
    EXPECT_EQ(status, 0);
    if (status != 0) break;
    kill(agent, SIGKILL);
    waitpid(agent, &status, 0);
    EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "status " << status;
  }
  Domain tended = Domain::open(name, small_options());
  Domain::remove(name);
  serve(tended, progress, progress.position + 1);
  return tended;
}

}  // namespace gracetree::classifier
