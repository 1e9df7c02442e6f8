// The kinds that this process has registered, and the threads that run their frees.
#pragma once

#include <deque>

#include "host/free/freer.hpp"
#include "host/free/worker_pool.hpp"

namespace gracetree::host {

class KindRunner {
 public:
  explicit KindRunner(Tracker& tracker) : tracker_(tracker) {}

  Kind add(std::string_view name, KindHandler handler);

 private:
  void thread_body(const std::function<void(const WorkerPool::Step&)>& work);
  bool run_front(Queue& queue, Freer& freer) noexcept;
  void advertise(Actor& actor) const noexcept;

  Tracker& tracker_;
  std::mutex mutex_;  // guards storage_ and pool_
  std::deque<KindHandler> storage_;
  std::array<std::atomic<const KindHandler*>, kMaxKinds + 1> handlers_{};
  std::array<Word, 2> registered_{};  // a bit for each kind
  std::optional<WorkerPool> pool_;
};

}  // namespace gracetree::host
