// Spreading work over the cores.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <vector>

#include "gracetree/domain.hpp"
#include "host/os/own_thread.hpp"

namespace gracetree::classifier {

// Where a thread may run. None means wherever its starter may.
using CoreList = std::vector<unsigned>;
// Unless the options named them, less those that the whole process has been moved off.
CoreList housekeeping_cores(const Domain& domain);

// `wanted`, or if that is 0 the number of cores; but no more than `useful`, and at least 1.
unsigned threads_for(unsigned wanted, std::uint64_t useful, const CoreList& cores = {});

// A thread from host::start_worker().
class Worker {
 public:
  // Throws std::system_error.
  Worker(const CoreList& cores, std::function<void()> body);
  Worker(Worker&&) = default;
  Worker& operator=(Worker&&) = delete;
  // Waits for the thread, and is not a cancellation point.
  ~Worker();

 private:
  host::OwnThread thread_;
};

// Work on a Worker, or in get() if there is none to be had or none is wanted.
template <typename Result>
class Task {
 public:
  template <typename Work>
  Task(const CoreList& cores, Work work, bool wants_thread = true)
      : work_(std::make_unique<std::packaged_task<Result()>>(std::move(work))), result_(work_->get_future()) {
    try {
      if (wants_thread) worker_.emplace(cores, std::ref(*work_));
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  // Throws what the work has thrown.
  Result get() {
    worker_ ? worker_.reset() : (*work_)();
    return result_.get();
  }

 private:
  std::unique_ptr<std::packaged_task<Result()>> work_;
  std::future<Result> result_;
  std::optional<Worker> worker_;
};

// Runs `work(part)` for each part at once.
template <typename Work>
void in_parallel(unsigned parts, const CoreList& cores, Work work) {
  std::vector<Task<void>> others;
  for (unsigned part = 1; part < parts; ++part) others.emplace_back(cores, [&work, part] { work(part); });
  work(0);
  for (auto& other : others) other.get();
}

// Runs `work(job)` for each job below `jobs`. Jobs may differ in size, so each thread takes the next when it
// is free.
template <typename Work>
void share_jobs(unsigned threads, std::size_t jobs, Work work) {
  std::atomic<std::size_t> next = 0;
  in_parallel(threads_for(threads, jobs / 2), {}, [&](unsigned) {
    for (std::size_t job = next++; job < jobs; job = next++) work(job);
  });
}

// Runs `work(first, end)` for runs of the indexes below `count`, of which each is worth a thread.
template <typename Work>
void in_parallel_runs(unsigned threads, std::size_t count, std::size_t worth_a_thread, Work work) {
  const unsigned parts = threads_for(threads, count / worth_a_thread);
  in_parallel(parts, {}, [&](unsigned part) { work(count * part / parts, count * (part + 1) / parts); });
}

}  // namespace gracetree::classifier
