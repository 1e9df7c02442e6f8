// A writer's way into a baseline: it gathers updates, and has one batch at a time on its way.
#pragma once

#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "batch.hpp"
#include "classifier/cluster/records/record.hpp"

namespace gracetree::bench {

class BatchingGateway final : public fleet::Gateway {
 public:
  // Blocks until the batch of `count` updates has its place in the order, and returns its first position.
  using Send = std::function<std::uint64_t(const std::string& batch, std::size_t count)>;

  BatchingGateway(std::chrono::microseconds period, Send send)
      : period_(period),
        send_(std::move(send)),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void submit(const classifier::RuleEdit& edit, Answered answered) override {
    constexpr std::uint64_t kAnyRoom = std::uint64_t{1} << 40;
    const std::string update = classifier::encode_change({.room = edit.bytes ? kAnyRoom : 0}, {&edit, 1});
    std::unique_lock lock(mutex_);
    if (batch_.size() >= kMaxBatchBytes) {
      lock.unlock();
      return answered({.outcome = cluster::Outcome::kBusy});
    }
    append_update(batch_, update);
    waiting_.push_back(std::move(answered));
  }

  void synchronize(cluster::Urgency, cluster::Client::Done) override {
    throw std::logic_error("the baselines have no synchronize");
  }

 private:
  static constexpr std::size_t kMaxBatchBytes = 1 << 20;  // etcd refuses 1.5 MiB

  void run(const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const auto next = std::chrono::steady_clock::now() + period_;
      std::string batch;
      std::vector<Answered> waiting;
      {
        const std::lock_guard lock(mutex_);
        batch.swap(batch_);
        waiting.swap(waiting_);
      }
      if (!waiting.empty()) {
        std::uint64_t position = send_(batch, waiting.size());
        for (const auto& answered : waiting)
          answered({.outcome = cluster::Outcome::kOk, .position = cluster::Position{position++}});
      }
      std::this_thread::sleep_until(next);
    }
  }

  std::chrono::microseconds period_;
  Send send_;
  std::mutex mutex_;
  std::string batch_;
  std::vector<Answered> waiting_;
  std::jthread thread_;
};

}  // namespace gracetree::bench
