#pragma once

#include <pthread.h>

#include <csignal>
#include <thread>

#include "host/os/errors.hpp"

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

/// How many times this thread has gone on as the child of a fork(), since count_forks().
inline constinit thread_local unsigned forks = 0;
inline constinit thread_local bool is_own_thread = false;

inline void count_forks() noexcept {
  [[maybe_unused]] static const int registered = ::pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

/// Ends a child that is forked within its scope and leaves that scope, on any thread.
class ForkGuard {
 public:
  ForkGuard() noexcept { count_forks(); }
  ~ForkGuard() {
    if (forks != before_) [[unlikely]]
      host::die_as_forked_child();
  }
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;

 private:
  unsigned before_ = forks;
};

/// After the application's code has returned. A child that it forked would go on with its parent's work and
/// sockets.
inline void end_forked_child() noexcept {
  if (is_own_thread && forks != 0) [[unlikely]]
    host::die_as_forked_child();
}

template <typename Thread = std::thread, typename Body>
Thread start_thread(const char* name, Body body) {
  count_forks();
  const SignalsBlocked blocked;
  return Thread([name, body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    is_own_thread = true;
    body();
  });
}

}  // namespace gracetree::cluster
