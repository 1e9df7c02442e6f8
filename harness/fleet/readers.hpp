// A host's readers and their checker, run on a thread of their own so that the supervisor never waits long.
#pragma once

#include <deque>
#include <future>
#include <mutex>
#include <thread>

#include "harness/fleet/launch.hpp"
#include "harness/fleet/layout.hpp"
#include "harness/runner/host_run.hpp"

namespace gracetree::fleet {

class Readers {
 public:
  // The domain must hold the table. Starts the checker, but no reader yet.
  Readers(const Launch& launch, const workload::TableSource& table, const cluster::Member& member,
          std::uint32_t host, const std::string& remote_writes);

  // Runs `step` on the readers' thread, after earlier ones.
  template <typename Step>
  auto later(Step step) {
    using Task = std::packaged_task<decltype(step(*run_))()>;
    const auto task = std::make_shared<Task>([this, step]() mutable { return step(*run_); });
    enqueue([task] { (*task)(); });
    return task->get_future();
  }

  // Each ends the readers, and adds the checker's verdict to their figures. The replica must have settled
  // before finish(); after kill(), frees that were still pending do not count as lost.
  std::future<workload::HostResult> finish();
  std::future<workload::HostResult> kill();

  // Null with --check inline. Any thread may use it.
  [[nodiscard]] check::Session* session() const { return session_.get(); }
  // Whether a reader has itself met a freed rule or a wrong answer.
  [[nodiscard]] bool saw_mistake() const { return saw_mistake_; }
  // Whether a process has ended that no fault killed.
  [[nodiscard]] bool failed() const { return failed_; }

 private:
  workload::HostResult with_verdict(workload::HostResult result, bool settled);
  void enqueue(std::function<void()> step);
  void serve(const std::stop_token& stop);

  std::unique_ptr<check::Session> session_;
  std::unique_ptr<workload::HostRun> run_;
  std::atomic<bool> failed_ = false;
  std::atomic<bool> saw_mistake_ = false;
  std::mutex mutex_;
  std::deque<std::function<void()>> steps_;
  std::jthread thread_;
};

}  // namespace gracetree::fleet
