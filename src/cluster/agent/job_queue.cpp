#include "cluster/agent/job_queue.hpp"

#include "cluster/io/thread.hpp"
#include "host/os/threads.hpp"

namespace gracetree::cluster {

void JobQueue::add(Job job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
}

void JobQueue::push_at_once(Job job) {
  add(std::move(job));
  loop_ != nullptr ? loop_->wake_worker_now() : changed_.notify_one();
}

void JobQueue::push(Job job) {
  add(std::move(job));
  loop_ != nullptr ? loop_->wake_worker() : changed_.notify_one();
}

JobQueue::Job JobQueue::pop() {
  const auto is_ready = [this] { return !jobs_.empty() || closed_; };
  if (loop_ != nullptr) {
    loop_->await_job([&] {
      const std::lock_guard lock(mutex_);
      return is_ready();
    });
  }
  std::unique_lock lock(mutex_);
  changed_.wait(lock, is_ready);
  return take();
}

JobQueue::Job JobQueue::try_pop() {
  const std::lock_guard lock(mutex_);
  return take();
}

JobQueue::Job JobQueue::take() {
  if (closed_ || jobs_.empty()) return nullptr;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void JobQueue::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  loop_ != nullptr ? loop_->wake_worker_now() : changed_.notify_one();
}

LoopWorker::LoopWorker(const char* name, EventLoop& loop)
    : jobs_(&loop), thread_(start_thread(name, [this] {
        host::request_short_slice();
        while (const JobQueue::Job job = jobs_.pop()) job();
      })) {}

LoopWorker::~LoopWorker() {
  jobs_.close();
  thread_.join();
}

}  // namespace gracetree::cluster
