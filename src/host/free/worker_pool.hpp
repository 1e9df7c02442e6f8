// Threads for users' code, so that one slow job delays no other.
//
// One thread leads and runs jobs. Another watches it, and takes the lead if a job lasts more than a moment,
// first starting a thread to watch in turn. Threads that lose the lead end when their job does.
#pragma once

#include <list>
#include <memory>
#include <mutex>

#include "host/os/os.hpp"

namespace gracetree::host {

class WorkerPool {
 public:
  // Runs at most one job, and returns how long to sleep before the next try, unless call() comes first.
  using Step = std::function<Duration()>;
  static constexpr Duration kNow{};
  static constexpr Duration kWhenCalled = 1h;
  // Runs on each new thread. It must pass that thread's Step to `work`, which returns when the thread ends.
  using Body = std::function<void(const std::function<void(const Step&)>& work)>;

  // Throws Error if no thread can be had.
  WorkerPool(const char* name, const ServiceCores& cores, Futex& call, Body body);
  // Waits for the jobs that are running.
  ~WorkerPool();

  void call() noexcept;

 private:
  void spawn();
  void work(const Step& step);
  std::optional<Duration> lead(const Step& step, std::uint64_t term);

  const char* name_;
  const ServiceCores& cores_;
  Futex& call_;
  Body body_;
  std::atomic<bool> stopping_{false};
  std::atomic<int> sleeping_{0};
  std::atomic<int> available_{0};        // threads that are not stuck in a job
  std::atomic<std::uint64_t> term_{0};   // odd while some thread leads
  std::atomic<std::uint64_t> steps_{0};  // by leaders
  std::mutex mutex_;                     // guards threads_
  std::list<OwnThread> threads_;
};

}  // namespace gracetree::host
