// One helper: a queue of call_rcu()'s callbacks, and the thread that runs them. Unlike a domain's closures,
// they run in order, one at a time, and may wait for a grace period.
//
// The thread works in rounds: it takes all that is queued, waits for a grace period, and runs what it took.
// Invariants:
//   - A round's number is given out before it takes its callbacks. So whatever was queued or unlinked
//     before a call of request_round() is covered by the round that the call names.
//   - At most one thread serves, and only between rounds is it dismissed. New work starts another.
//     While no thread can be had, the work stays queued, and later calls and the stall detector try again.
//   - While `working` is free, each pending callback is in `queued_` or `taken_`, and none is running. So the
//     child of a fork() that was made under pause() can run them all.
#pragma once

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <optional>

#include "gracetree/urcu/urcu/gracetree-types.h"
#include "host/os/clock.hpp"

namespace gracetree::urcu {

// How a flavour's readers mark their sections.
enum class Flavour : std::uint8_t { locked, qsbr };

// Never destroyed, like the default domain.
class Callbacks {
 public:
  enum class Takes : std::uint8_t { callbacks, runs };  // of call_rcu(), or of defer_rcu()

  Callbacks(Flavour flavour, int core, Takes takes) noexcept
      : flavour_(flavour), takes_(takes), core_(core) {}

  Flavour flavour() const noexcept { return flavour_; }
  bool takes_runs() const noexcept { return takes_ == Takes::runs; }

  // Accepts the callback. False if the queue is past its part of the cap, which `sharers` queues divide.
  bool add(rcu_head* head, void (*function)(rcu_head*), unsigned sharers) noexcept;
  std::uint64_t pending() const noexcept { return pending_.load(std::memory_order_relaxed); }
  // Gives a round that covers all that was added earlier, for await().
  std::uint64_t request_barrier() noexcept;
  void await(std::uint64_t round) noexcept;
  bool has_run_all() noexcept;
  // Tries again to start a thread that could not be had. Waits for no lock.
  void start_if_due() noexcept;
  // A barrier of at most 1 s, since a reader may be waiting for the caller. A callback does not wait.
  void hold_at_cap() noexcept;

  std::uint64_t request_round() noexcept;
  bool grace_period_is_over(std::uint64_t round) noexcept;
  // As in liburcu, the program may join this thread once it has released the helper.
  pthread_t thread() noexcept;
  // Whether the caller is that thread.
  bool serves_here() const noexcept;

  // Gives the helper to a new user, whose thread is to run on `core` if that is not negative. False if it has
  // a user, or an earlier one's thread.
  bool try_claim(int core) noexcept;
  // The thread ends once it has run every callback. False if the helper had no user.
  bool release() noexcept;
  // Ends the thread and waits for it, unless it has work.
  void stop_if_idle() noexcept;

  // Keeps callbacks from running until resume(), which the same thread calls in the parent and in the child.
  void pause() noexcept;
  // The thread begins no work meanwhile, so that this cannot miss its moment.
  bool try_pause(std::chrono::nanoseconds limit) noexcept;
  void resume() noexcept;
  // In the child of every fork(). Without pause(), the pending callbacks stay the parent's.
  void forget_thread(bool paused) noexcept;

 private:
  struct Waits {
    std::mutex working;
    std::atomic<unsigned> announced{0};
    std::mutex mutex;  // for the fields from `begun_` on
    std::condition_variable work;
    std::condition_variable finished;
  };

  unsigned weight_of(const rcu_head* head) const noexcept;
  std::uint64_t request_round_locked() noexcept;
  void wake_locked() noexcept;
  bool start_thread_locked() noexcept;
  bool start_is_due() const noexcept;
  void await_start(std::unique_lock<std::mutex>& lock) noexcept;
  bool has_work_locked() const noexcept { return requested_ > begun_ || queued_ != nullptr; }
  void serve() noexcept;
  std::optional<std::uint64_t> begin_round() noexcept;
  std::unique_lock<std::mutex> begin_work() noexcept;
  void take_queued() noexcept;
  void run_taken() noexcept;

  alignas(64) std::atomic<rcu_head*> queued_{nullptr};  // newest first
  std::atomic<std::uint64_t> pending_{0};
  std::atomic<std::uint64_t> most_pending_{UINT64_MAX};
  std::atomic<host::Instant> next_start_{};  // set only while the thread is needed and cannot be had

  alignas(64) const Flavour flavour_;
  const Takes takes_;
  Waits waits_;
  rcu_head* taken_ = nullptr;  // oldest first
  std::atomic<std::uint64_t> past_grace_period_{0};
  std::uint64_t begun_ = 0;
  std::uint64_t requested_ = 0;
  std::uint64_t finished_ = 0;
  int core_;
  bool claimed_ = true;
  std::optional<pthread_t> thread_;  // not yet joined or detached
  bool started_ = false;             // and serving
  bool lent_ = false;                // the program knows thread_
};

}  // namespace gracetree::urcu
