// Deferred closures over this process's own memory. They cannot outlive the process, so an ordinary mutex
// guards them: whatever pauses or kills its holder does the same to everyone who could want it.
#pragma once

#include <deque>

#include "host/tracker.hpp"
#include "host/worker_pool.hpp"

namespace gracetree::host {

class Closures {
 public:
  explicit Closures(Tracker& tracker) : tracker_(tracker) {}

  // `owner` is kept until no closure is left, so that the domain stays open for them.
  Status add(std::function<void()> closure, std::size_t bytes, const std::shared_ptr<void>& owner);
  // Closures are numbered from 0 as they are accepted.
  std::uint64_t accepted();
  bool ran_all_before(std::uint64_t number);

 private:
  struct Closure {
    std::function<void()> run;
    std::size_t bytes;
    Ticket ticket;
  };

  WorkerPool::Next run_one() noexcept;

  Tracker& tracker_;
  std::mutex mutex_;  // guards everything below
  std::deque<Closure> waiting_;
  std::vector<std::uint64_t> running_;
  std::uint64_t taken_ = 0;
  std::uint64_t bytes_ = 0;
  std::shared_ptr<void> owner_;
  Futex call_{0};
  std::optional<WorkerPool> pool_;
};

}  // namespace gracetree::host
