#pragma once

#include <pthread.h>

#include <csignal>
#include <thread>

namespace gracetree::cluster {

/// Keeps the application's signals off the threads that are started while it exists.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    ::sigfillset(&all);
    ::pthread_sigmask(SIG_BLOCK, &all, &previous_);
  }
  ~SignalsBlocked() { ::pthread_sigmask(SIG_SETMASK, &previous_, nullptr); }
  SignalsBlocked(const SignalsBlocked&) = delete;
  SignalsBlocked& operator=(const SignalsBlocked&) = delete;

 private:
  sigset_t previous_{};
};

template <typename Thread = std::thread, typename Body>
Thread start_thread(const char* name, Body body) {
  const SignalsBlocked blocked;
  return Thread([name, body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    body();
  });
}

}  // namespace gracetree::cluster
