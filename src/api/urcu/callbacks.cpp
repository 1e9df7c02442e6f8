#include "api/urcu/callbacks.hpp"

#include <future>
#include <utility>

#include "api/default_domain.hpp"
#include "api/race_detector.hpp"
#include "api/urcu/readers.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/errors.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::urcu {
namespace {

// Between rounds that nobody waits for, so that a stream of callbacks shares grace periods and wakeups.
constexpr std::chrono::milliseconds kGathering{1};

constinit thread_local const Callbacks* served = nullptr;

}  // namespace

bool Callbacks::add(rcu_head* head, void (*function)(rcu_head*)) noexcept {
  const std::uint64_t pending = pending_.fetch_add(1, std::memory_order_relaxed);
  head->func = function;
  compat::note_release(&queued_);
  rcu_head* newest = queued_.load(std::memory_order_relaxed);
  do head->next = newest;
  while (!queued_.compare_exchange_weak(newest, head));  // pairs with the exchange in take_queued()
  if (newest == nullptr) {
    const std::scoped_lock lock(waits_.mutex);
    wake_locked();
  }
  return pending < most_pending_.load(std::memory_order_relaxed);
}

void Callbacks::barrier() noexcept {
  if (served == this) host::die("rcu_barrier in a callback would wait for itself");
  const host::CancellationHeld held;
  std::unique_lock lock(waits_.mutex);
  if (!started_ && pending_ == 0) return;
  const std::uint64_t round = request_round_locked();
  waits_.finished.wait(lock, [&] { return finished_ >= round; });
}

void Callbacks::hold_at_cap() noexcept {
  if (served != nullptr) return;
  const host::CancellationHeld held;
  std::unique_lock lock(waits_.mutex);
  const std::uint64_t round = request_round_locked();
  waits_.finished.wait_for(lock, compat::kLongestHold, [&] { return finished_ >= round; });
}

std::uint64_t Callbacks::request_round() noexcept {
  const std::scoped_lock lock(waits_.mutex);
  return request_round_locked();
}

bool Callbacks::grace_period_is_over(std::uint64_t round) noexcept {
  if (past_grace_period_ >= round) {
    compat::note_acquire(&past_grace_period_);
    return true;
  }
  const std::scoped_lock lock(waits_.mutex);
  if (!started_) request_round_locked();  // the round was named before a fork()
  return false;
}

pthread_t Callbacks::thread() noexcept {
  const std::scoped_lock lock(waits_.mutex);
  wake_locked();
  return thread_;
}

void Callbacks::pause() noexcept {
  if (served != this) waits_.working.lock();
}

void Callbacks::resume() noexcept {
  if (served != this) waits_.working.unlock();
  const std::scoped_lock lock(waits_.mutex);
  if (!started_ && pending_ != 0) request_round_locked();
}

void Callbacks::forget_thread(bool paused) noexcept {
  new (&waits_) Waits;
  if (paused || served == this) waits_.working.lock();
  if (served == this) return;  // a callback forked, so the thread is this one
  started_ = false;
  if (!paused) queued_ = taken_ = nullptr;
  std::uint64_t pending = 0;
  for (const rcu_head* list : {queued_.load(), taken_}) {
    for (; list != nullptr; list = list->next) ++pending;
  }
  pending_ = pending;
  if (pending != 0) requested_ = begun_ + 1;
}

std::uint64_t Callbacks::request_round_locked() noexcept {
  requested_ = begun_ + 1;
  wake_locked();
  return requested_;
}

void Callbacks::wake_locked() noexcept {
  if (std::exchange(started_, true)) return waits_.work.notify_one();
  const host::CancellationHeld held;
  try {
    const Options& options = compat::default_domain().options();
    most_pending_ = options.retired_limit / compat::kQueuedBytes;
    // A service thread may not wait for a grace period. One that it starts may, and inherits its cores, its
    // name, its scheduling and its blocked signals.
    std::packaged_task<pthread_t()> start([this] {
      std::thread thread([this] { serve(); });
      const pthread_t handle = thread.native_handle();
      thread.detach();
      return handle;
    });
    host::start_service("gracetree-rcu", host::service_cores(options.housekeeping_cores), std::ref(start))
        .join();
    thread_ = start.get_future().get();
  } catch (const std::exception&) {
    host::die("cannot start the thread that runs call_rcu's callbacks");
  }
}

void Callbacks::serve() noexcept {
  served = this;
  for (;;) {
    const std::uint64_t round = begin_round();
    take_queued();
    synchronize(flavour_);
    compat::note_release(&past_grace_period_);
    past_grace_period_ = round;
    run_taken();
    const std::scoped_lock lock(waits_.mutex);
    finished_ = round;
    waits_.finished.notify_all();
  }
}

std::uint64_t Callbacks::begin_round() noexcept {
  std::unique_lock lock(waits_.mutex);
  waits_.work.wait_for(lock, kGathering, [&] { return requested_ > begun_; });
  waits_.work.wait(lock, [&] { return requested_ > begun_ || queued_ != nullptr; });
  return ++begun_;
}

void Callbacks::take_queued() noexcept {
  const std::scoped_lock lock(waits_.working);
  rcu_head** end = &taken_;
  while (*end != nullptr) end = &(*end)->next;  // those that the parent had taken before a fork()
  rcu_head* head = queued_.exchange(nullptr);
  compat::note_acquire(&queued_);
  while (head != nullptr) {
    rcu_head* older = std::exchange(head->next, *end);
    *end = std::exchange(head, older);
  }
}

void Callbacks::run_taken() noexcept {
  const std::scoped_lock lock(waits_.working);
  if (taken_ == nullptr) return;
  std::uint64_t count = 0;
  for (; taken_ != nullptr; ++count) {
    if (flavour_ == Flavour::qsbr) is_online() ? pass_quiescent_state() : set_online(true);  // it may read
    rcu_head* head = std::exchange(taken_, taken_->next);
    head->func(head);
  }
  set_online(false);
  pending_.fetch_sub(count, std::memory_order_relaxed);
}

}  // namespace gracetree::urcu
