// An agent's event loop, which one thread at a time runs.
//
// One thread with blocking jobs, the worker, also runs the loop between them. A message is then received,
// acted on and answered with no other thread being woken. The caller of run() stands in while a job takes
// long, so a slow or stuck job never silences the member. See journal/agent-hops.md.
//
// - Handlers never run on two threads at once, and the mutex orders each holder's after the last one's.
// - The stand-in is summoned at once for a job that begins soon after two long ones. Otherwise it looks
//   now and then, and not at all while no jobs come.
#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>

namespace gracetree::cluster {

class EventLoop {
 public:
  [[nodiscard]] asio::io_context& io() { return io_; }

  /// Serves until stop(). Throws what a handler threw, on whichever thread.
  void run();
  /// Thread-safe.
  void stop();

  /// Whether the worker may run the loop. A relay says no, so that its subtree never waits for its replica.
  void share(bool shared) {
    if (!shared_.exchange(shared) && shared) wake_worker_now();
  }
  [[nodiscard]] bool is_shared() const { return shared_; }

  /// For the one worker: runs the loop until `has_job` is true. It only waits if the loop is not shared, or
  /// not running. `has_job` is thread-safe, and whoever makes it true calls wake_worker().
  void await_job(const std::function<bool()>& has_job);
  /// For the worker, as a job's last step. Runs the handler ahead of whatever has arrived during the job, or
  /// posts it if the loop is not the worker's to take.
  void finish_job(std::function<void()> handler);
  /// Thread-safe. It takes effect in the loop's next iteration.
  void wake_worker();
  /// For a handler, or a loop that is not running.
  void wake_worker_now();

 private:
  using Clock = std::chrono::steady_clock;
  enum class Holder : std::uint8_t { kNobody, kWorker, kStandIn };

  void serve(std::unique_lock<std::mutex>& lock, Holder holder, const std::function<void()>& handlers);
  /// The caller holds mutex_.
  void note_job_end();

  asio::io_context io_{1};
  std::atomic<bool> shared_{false};
  std::atomic<bool> worker_waits_{false};  // For the stand-in to give the loop back.

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable worker_called_;
  std::condition_variable stand_in_called_;
  Holder holder_ = Holder::kNobody;
  bool running_ = false;
  bool summoned_ = true;
  bool stand_in_sleeps_ = false;  // Until the next job begins.
  Clock::time_point worker_left_;
  Clock::time_point long_job_ended_;
  Clock::time_point long_jobs_expected_until_;
  std::exception_ptr failure_;
};

}  // namespace gracetree::cluster
