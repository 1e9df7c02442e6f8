// Jobs that the event loop gives to one thread, which runs them in order.
#pragma once

#include <deque>
#include <thread>

#include "cluster/agent/event_loop.hpp"

namespace gracetree::cluster {

/// Thread-safe, but only one thread may pop.
class JobQueue {
 public:
  using Job = std::function<void()>;

  /// Unless `loop` is null, the thread that pops is that loop's worker, and runs it between jobs.
  explicit JobQueue(EventLoop* loop) : loop_(loop) {}

  void push(Job job);
  /// Only for a handler of the loop. The job does not wait for the frames that are about to be sent, unless
  /// its thread is the one that sends them.
  void push_at_once(Job job);
  /// Waits for the next job. Returns null once the queue is closed.
  Job pop();
  /// The next job if one waits, or else null. It does not run the loop.
  Job try_pop();
  /// Drops the jobs that wait. The loop must have stopped.
  void close();

 private:
  void add(Job job);
  /// The caller holds mutex_.
  Job take();

  EventLoop* const loop_;
  std::mutex mutex_;  // Guards the rest.
  std::condition_variable changed_;
  std::deque<Job> jobs_;
  bool closed_ = false;
};

/// A thread that is the loop's worker. Its jobs must not throw.
class LoopWorker {
 public:
  LoopWorker(const char* name, EventLoop& loop);
  /// Waits for the job that has begun, and drops the rest.
  ~LoopWorker();

  /// Only for a handler of the loop.
  void post(JobQueue::Job job) { jobs_.push_at_once(std::move(job)); }

 private:
  JobQueue jobs_;
  std::thread thread_;
};

}  // namespace gracetree::cluster
