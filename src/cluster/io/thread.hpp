#pragma once

#include <pthread.h>

#include <csignal>
#include <optional>
#include <thread>
#include <utility>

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

inline void count_forks() noexcept {
  [[maybe_unused]] static const int registered = ::pthread_atfork(nullptr, nullptr, [] { ++forks; });
}

/// Ends a child that is forked within its scope and leaves that scope, or comes to end_forked_child(). It
/// would go on with its parent's work and sockets.
class ForkGuard {
 public:
  ForkGuard() noexcept { count_forks(); }
  ~ForkGuard() {
    check();
    expected_ = outer_;
  }
  ForkGuard(const ForkGuard&) = delete;
  ForkGuard& operator=(const ForkGuard&) = delete;

  static void check() noexcept {
    if (expected_.value_or(forks) != forks) [[unlikely]]
      host::die_as_forked_child();
  }

 private:
  static inline constinit thread_local std::optional<unsigned> expected_;
  std::optional<unsigned> outer_ = std::exchange(expected_, forks);
};

/// After the application's code has returned.
inline void end_forked_child() noexcept { ForkGuard::check(); }

template <typename Thread = std::thread, typename Body>
Thread start_thread(const char* name, Body body) {
  const SignalsBlocked blocked;
  return Thread([name, body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    const ForkGuard guard;
    body();
  });
}

}  // namespace gracetree::cluster
