// Lets a command run until it is told to stop.
#pragma once

#include <algorithm>
#include <chrono>
#include <csignal>
#include <vector>

namespace gracetree::cli {

// SIGINT, SIGTERM, and SIGHUP unless it is ignored: waiting for it, or handling it, would undo `nohup`.
inline std::vector<int> stop_signal_numbers() {
  struct sigaction hang_up {};
  sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler == SIG_IGN) return {SIGINT, SIGTERM};
  return {SIGINT, SIGTERM, SIGHUP};
}

// Blocks those signals so that they can be waited for. Make it before any thread.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal : stop_signal_numbers()) sigaddset(&signals_, signal);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  void unblock() const { pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr); }

  void wait() const {
    int signal = 0;
    sigwait(&signals_, &signal);
  }

  // The signal that arrived in time, or 0.
  int wait_for(std::chrono::milliseconds limit) const {
    const timespec time{limit.count() / 1000, limit.count() % 1000 * 1'000'000};
    return std::max(sigtimedwait(&signals_, nullptr, &time), 0);
  }

 private:
  sigset_t signals_{};
};

}  // namespace gracetree::cli
