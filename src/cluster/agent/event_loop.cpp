#include "cluster/agent/event_loop.hpp"

#include <asio/post.hpp>
#include <utility>

#include "host/os/threads.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// Messages may wait this long for the worker, since waking another thread would save them little.
constexpr auto kShortJob = 1500us;
/// How long they may wait behind a job that nobody expected to be long.
constexpr auto kLookPeriod = 25ms;
/// The stand-in stops looking once no job has begun for this long.
constexpr auto kSleepAfter = 1s;
/// Bounds what a flood of messages can do ahead of a job.
constexpr int kHandlersBeforeJob = 64;

}  // namespace

void EventLoop::serve(std::unique_lock<std::mutex>& lock, Holder holder,
                      const std::function<void()>& handlers) {
  holder_ = holder;
  lock.unlock();
  std::exception_ptr failure;
  try {
    handlers();
  } catch (...) {
    failure = std::current_exception();
    io_.stop();
  }
  lock.lock();
  holder_ = Holder::kNobody;
  if (failure) failure_ = failure;
}

void EventLoop::run() {
  host::request_short_slice();
  std::unique_lock lock(mutex_);
  running_ = true;
  worker_called_.notify_one();
  while (!io_.stopped() || holder_ != Holder::kNobody) {
    stand_in_sleeps_ = holder_ == Holder::kWorker && Clock::now() - worker_left_ > kSleepAfter;
    if (stand_in_sleeps_) {
      stand_in_called_.wait(lock);
      continue;
    }
    if (holder_ != Holder::kNobody || worker_waits_ ||
        (!summoned_ && Clock::now() - worker_left_ < kShortJob)) {
      stand_in_called_.wait_for(lock, kLookPeriod);
      continue;
    }
    summoned_ = false;
    serve(lock, Holder::kStandIn, [this] {
      while (!worker_waits_ && io_.run_one() > 0) {
      }
    });
    worker_called_.notify_one();
  }
  running_ = false;
  if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
}

void EventLoop::stop() {
  io_.stop();
  const std::lock_guard lock(mutex_);
  stand_in_called_.notify_one();
}

// One long job is mostly a slow moment, and each job for which the stand-in comes in vain ends in a handover.
void EventLoop::note_job_end() {
  const auto now = Clock::now();
  if (now - worker_left_ <= kShortJob) return;
  if (worker_left_ - long_job_ended_ < kLookPeriod)
    long_jobs_expected_until_ = now + std::min<Clock::duration>(now - worker_left_, kLookPeriod);
  long_job_ended_ = now;
}

void EventLoop::await_job(const std::function<bool()>& has_job) {
  std::unique_lock lock(mutex_);
  note_job_end();
  // With a queue of jobs, the worker still serves between two short ones, unless the stand-in does.
  for (bool served = false; !has_job() || (!served && holder_ == Holder::kNobody);) {
    if (!shared_ || !running_ || io_.stopped()) {
      worker_waits_ = false;
      summoned_ = true;
      if (holder_ == Holder::kNobody) stand_in_called_.notify_one();
      if (has_job()) break;
      worker_called_.wait(lock);
    } else if (holder_ == Holder::kStandIn) {
      if (!worker_waits_.exchange(true)) asio::post(io_, [] {});
      worker_called_.wait(lock);
    } else {
      worker_waits_ = false;
      serve(lock, Holder::kWorker, [&] {
        while (shared_ && !has_job() && io_.run_one() > 0) {
        }
        // The children's frames leave before this host applies the batch.
        for (int handlers = 0; handlers < kHandlersBeforeJob && io_.poll_one() > 0; ++handlers) {
        }
      });
      served = true;
      if (io_.stopped()) stand_in_called_.notify_one();
    }
  }
  const bool gave_up_waiting = worker_waits_.exchange(false);
  worker_left_ = Clock::now();
  summoned_ = worker_left_ < long_jobs_expected_until_ || gave_up_waiting;
  if ((summoned_ || stand_in_sleeps_) && holder_ == Holder::kNobody) stand_in_called_.notify_one();
}

void EventLoop::finish_job(std::function<void()> handler) {
  std::unique_lock lock(mutex_);
  if (shared_ && running_ && holder_ == Holder::kNobody && !io_.stopped())
    return serve(lock, Holder::kWorker, handler);
  lock.unlock();
  asio::post(io_, std::move(handler));
}

void EventLoop::wake_worker_now() {
  const std::lock_guard lock(mutex_);
  worker_called_.notify_one();
}

void EventLoop::wake_worker() {
  // From a handler, this runs after those that send the children's frames. The worker may take this core.
  asio::post(io_, [this] { wake_worker_now(); });
}

}  // namespace gracetree::cluster
