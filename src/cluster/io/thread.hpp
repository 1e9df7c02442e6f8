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

/// Set in the child of a fork() on a thread of start_thread().
inline constinit thread_local bool is_forked_child = false;
inline constinit thread_local bool is_own_thread = false;

/// After the application's code has returned. A child that it forked would go on with its parent's work and
/// sockets.
inline void end_forked_child() noexcept {
  if (is_forked_child) [[unlikely]]
    host::die_as_forked_child();
}

template <typename Thread = std::thread, typename Body>
Thread start_thread(const char* name, Body body) {
  [[maybe_unused]] static const int watches_forks =
      ::pthread_atfork(nullptr, nullptr, [] { is_forked_child = is_own_thread; });
  const SignalsBlocked blocked;
  return Thread([name, body = std::move(body)]() mutable {
    ::pthread_setname_np(::pthread_self(), name);
    is_own_thread = true;
    body();
  });
}

}  // namespace gracetree::cluster
