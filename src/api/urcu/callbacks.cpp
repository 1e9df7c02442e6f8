#include "api/urcu/callbacks.hpp"

#include <cstdio>
#include <utility>

#include "api/default_domain.hpp"
#include "api/urcu/deferred.hpp"
#include "api/urcu/helpers.hpp"
#include "api/urcu/readers.hpp"
#include "host/os/cancellation.hpp"
#include "host/os/clock.hpp"
#include "host/os/errors.hpp"
#include "host/os/race_detector.hpp"
#include "host/os/service_thread.hpp"

namespace gracetree::urcu {
namespace {

// Between rounds that nobody waits for, so that a stream of callbacks shares grace periods and wakeups.
constexpr std::chrono::milliseconds kGathering{1};
// Between tries to start the thread, while none can be had.
constexpr std::chrono::milliseconds kStartAgainAfter{10};

constinit thread_local const Callbacks* served = nullptr;

}  // namespace

unsigned Callbacks::weight_of(const rcu_head* head) const noexcept {
  return takes_runs() ? capacity_of_run(head) : 1;
}

bool Callbacks::add(rcu_head* head, void (*function)(rcu_head*), unsigned sharers) noexcept {
  const std::uint64_t pending = pending_.fetch_add(weight_of(head), std::memory_order_relaxed);
  head->func = function;
  host::note_release(&queued_);
  rcu_head* newest = queued_.load(std::memory_order_relaxed);
  do head->next = newest;
  while (!queued_.compare_exchange_weak(newest, head));  // pairs with the exchange in take_queued()
  if (newest == nullptr || start_is_due()) {
    const std::scoped_lock lock(waits_.mutex);
    wake_locked();
  }
  return pending * sharers < most_pending_.load(std::memory_order_relaxed);
}

std::uint64_t Callbacks::request_barrier() noexcept {
  if (served == this) host::die("rcu_barrier in a callback would wait for itself");
  const std::scoped_lock lock(waits_.mutex);
  return started_ || pending_ != 0 ? request_round_locked() : 0;
}

void Callbacks::await(std::uint64_t round) noexcept {
  const host::CancellationHeld held;
  std::unique_lock lock(waits_.mutex);
  while (finished_ < round) {
    await_start(lock);
    if (finished_ < round) waits_.finished.wait(lock);
  }
}

void Callbacks::start_if_due() noexcept {
  if (!start_is_due()) return;
  if (const std::unique_lock lock(waits_.mutex, std::try_to_lock); lock) wake_locked();
}

bool Callbacks::start_is_due() const noexcept {
  const host::Instant due = next_start_.load(std::memory_order_relaxed);
  return due != host::Instant{} && host::now() >= due;
}

void Callbacks::await_start(std::unique_lock<std::mutex>& lock) noexcept {
  while (next_start_.load(std::memory_order_relaxed) != host::Instant{}) {
    waits_.finished.wait_for(lock, kStartAgainAfter);
    if (start_is_due()) wake_locked();
  }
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
    host::note_acquire(&past_grace_period_);
    return true;
  }
  const std::scoped_lock lock(waits_.mutex);
  if (!started_) request_round_locked();  // the round was named before a fork()
  return false;
}

pthread_t Callbacks::thread() noexcept {
  const host::CancellationHeld held;
  std::unique_lock lock(waits_.mutex);
  wake_locked();
  await_start(lock);
  lent_ = true;
  return thread_.value_or(pthread_t{});
}

bool Callbacks::serves_here() const noexcept { return served == this; }

bool Callbacks::try_claim(int core) noexcept {
  const std::scoped_lock lock(waits_.mutex);
  if (started_ || std::exchange(claimed_, true)) return false;
  core_ = core;
  return true;
}

bool Callbacks::release() noexcept {
  const std::scoped_lock lock(waits_.mutex);
  waits_.work.notify_all();
  return std::exchange(claimed_, false);
}

void Callbacks::stop_if_idle() noexcept {
  const host::CancellationHeld held;
  std::unique_lock lock(waits_.mutex, std::defer_lock);
  if (!host::try_lock_briefly(lock) || has_work_locked() || finished_ != begun_ || !thread_) return;
  if (lent_ && !claimed_) return;  // It ends by itself, and is the program's to join.
  lent_ = false;
  const pthread_t thread = *thread_;
  thread_.reset();
  started_ = false;
  waits_.work.notify_all();
  lock.unlock();
  pthread_join(thread, nullptr);
}

void Callbacks::pause() noexcept {
  if (served != this) waits_.working.lock();
}

bool Callbacks::try_pause(std::chrono::nanoseconds limit) noexcept {
  if (served == this) return true;
  ++waits_.announced;
  bool paused = waits_.working.try_lock();
  for (const host::Instant begin = host::now(); !paused; paused = waits_.working.try_lock()) {
    const host::Duration waited = host::now() - begin;
    if (waited >= limit) break;
    host::back_off(waited, limit - waited);
  }
  --waits_.announced;
  return paused;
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
  next_start_ = host::Instant{};
  thread_.reset();
  lent_ = false;
  if (!paused) queued_ = taken_ = nullptr;
  std::uint64_t pending = 0;
  for (const rcu_head* list : {queued_.load(), taken_}) {
    for (; list != nullptr; list = list->next) pending += weight_of(list);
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
  if (started_) return waits_.work.notify_all();
  const host::CancellationHeld held;
  started_ = start_thread_locked();
  const host::Instant earlier =
      next_start_.exchange(started_ ? host::Instant{} : host::now() + kStartAgainAfter);
  if (!started_ && earlier == host::Instant{})
    std::fputs("gracetree: call_rcu's callbacks wait until a thread can be started for them\n", stderr);
}

bool Callbacks::start_thread_locked() noexcept {
  if (thread_) pthread_detach(*thread_);  // which has ended, or is about to
  thread_.reset();
  // A service thread may not wait for a grace period. One that it starts may, and inherits its cores, its
  // name, its scheduling and its blocked signals.
  const auto start = [&] {
    try {
      thread_ = host::OwnThread([this] { serve(); }).release();  // the program may join it
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): `thread_` says so
    }
  };
  try {
    const Options& options = compat::default_domain().options();
    most_pending_ = options.retired_limit / compat::kQueuedBytes;
    compat::default_domain().show_helpers(kHelpers);
    const host::ServiceCores cores =
        core_ >= 0 ? host::ServiceCores{.list = {static_cast<unsigned>(core_)}, .named = true}
                   : host::service_cores(options.housekeeping_cores);
    host::start_service("gracetree-rcu", cores, start).join();
  } catch (const std::exception&) {
    return false;
  }
  return thread_.has_value();
}

void Callbacks::serve() noexcept {
  served = this;
  begin_serving(*this);
  while (const std::optional<std::uint64_t> round = begin_round()) {
    take_queued();
    synchronize(flavour_);
    host::note_release(&past_grace_period_);
    past_grace_period_ = *round;
    run_taken();
    const std::scoped_lock lock(waits_.mutex);
    finished_ = *round;
    waits_.finished.notify_all();
  }
}

// Nothing if the thread is to end.
std::optional<std::uint64_t> Callbacks::begin_round() noexcept {
  std::unique_lock lock(waits_.mutex);
  const auto dismissed = [&] { return thread_ != pthread_self(); };
  waits_.work.wait_for(lock, kGathering, [&] { return dismissed() || requested_ > begun_; });
  waits_.work.wait(lock, [&] { return dismissed() || has_work_locked() || !claimed_; });
  if (dismissed()) return std::nullopt;
  // A released helper could never end if its callbacks went on queueing to it.
  if (!claimed_ && thread_helper(flavour_) == this) thread_helper(flavour_) = nullptr;
  if (has_work_locked()) return ++begun_;
  started_ = false;
  if (std::exchange(lent_, false)) thread_.reset();
  return std::nullopt;
}

std::unique_lock<std::mutex> Callbacks::begin_work() noexcept {
  while (waits_.announced != 0) host::nap(kGathering);
  return std::unique_lock(waits_.working);
}

void Callbacks::take_queued() noexcept {
  const auto lock = begin_work();
  rcu_head** end = &taken_;
  while (*end != nullptr) end = &(*end)->next;  // those that the parent had taken before a fork()
  rcu_head* head = queued_.exchange(nullptr);
  host::note_acquire(&queued_);
  while (head != nullptr) {
    if (takes_runs()) close_run(head);
    rcu_head* older = std::exchange(head->next, *end);
    *end = std::exchange(head, older);
  }
}

void Callbacks::run_taken() noexcept {
  const auto lock = begin_work();
  if (taken_ == nullptr) return;
  std::uint64_t count = 0;
  while (taken_ != nullptr) {
    if (flavour_ == Flavour::qsbr && !takes_runs())
      is_online() ? gracetree_urcu_quiescent() : set_online(true);  // it may read
    rcu_head* head = std::exchange(taken_, taken_->next);
    count += weight_of(head);
    head->func(head);
  }
  set_runs_deferred(false);
  host::note_release(&pending_);
  pending_.fetch_sub(count, std::memory_order_release);  // pairs with the load in has_run_all()
}

bool Callbacks::has_run_all() noexcept {
  if (pending_.load(std::memory_order_acquire) != 0) return false;
  host::note_acquire(&pending_);
  return true;
}

}  // namespace gracetree::urcu
