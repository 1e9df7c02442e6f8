// Threads that each do one long job, such as sending a file.
#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "cluster/io/thread.hpp"

namespace gracetree::cluster {

/// Thread-safe. The destructor waits for the jobs, so tell them to stop first.
class Workers {
 public:
  explicit Workers(std::size_t limit) : limit_(limit) {}
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers() {
    for (Worker& worker : workers_) worker.thread.join();
  }

  [[nodiscard]] bool is_full() {
    const std::lock_guard lock(mutex_);
    return !make_room();
  }

  /// False if the limit is reached, or the system has no thread to give. The job must not throw.
  template <typename Job>
  bool start(const char* name, Job job) {
    const std::lock_guard lock(mutex_);
    if (!make_room()) return false;
    Worker& worker = workers_.emplace_back();
    try {
      worker.thread = start_thread(name, [&worker, job = std::move(job)]() mutable {
        Job(std::move(job))();  // Its captures are destroyed here, where nobody waits for them.
        worker.done = true;
      });
    } catch (const std::exception&) {
      workers_.pop_back();
      return false;
    }
    return true;
  }

 private:
  struct Worker {
    std::thread thread;
    std::atomic<bool> done{false};
  };

  bool make_room() {
    workers_.remove_if([](Worker& worker) {
      if (!worker.done) return false;
      worker.thread.join();
      return true;
    });
    return workers_.size() < limit_;
  }

  const std::size_t limit_;
  std::mutex mutex_;
  std::list<Worker> workers_;
};

}  // namespace gracetree::cluster
