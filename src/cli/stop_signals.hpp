// Lets a command run until it is told to stop.
#pragma once

#include <chrono>
#include <csignal>

namespace gracetree::cli {

// Blocks SIGINT, SIGTERM and SIGHUP so that they can be waited for. Make it before any thread.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals_, signal);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  void wait() const {
    int signal = 0;
    sigwait(&signals_, &signal);
  }

  // True if one arrived in time.
  bool wait_for(std::chrono::milliseconds limit) const {
    const timespec time{limit.count() / 1000, limit.count() % 1000 * 1'000'000};
    return sigtimedwait(&signals_, nullptr, &time) > 0;
  }

 private:
  sigset_t signals_{};
};

}  // namespace gracetree::cli
