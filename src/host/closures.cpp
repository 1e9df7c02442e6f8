#include "host/closures.hpp"

#include <algorithm>

namespace gracetree::host {

Status Closures::add(std::function<void()> closure, std::size_t bytes, const std::shared_ptr<void>& owner) {
  if (!closure) return Status::invalid;
  const Ticket ticket = tracker_.grace.ticket();
  std::unique_lock lock(mutex_);
  if (bytes > tracker_.segment.shape().retired_limit - bytes_) {
    tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
    return Status::over_limit;
  }
  if (!pool_) {
    pool_.emplace("gracetree-defer", tracker_.options.housekeeping_cores, call_,
                  [this](const auto& work) { work([this] { return run_one(); }); });
  }
  waiting_.push_back({std::move(closure), bytes, ticket});
  bytes_ += bytes;
  if (!owner_) owner_ = owner;
  const bool first = waiting_.size() == 1;
  lock.unlock();
  if (first) pool_->call();
  return Status::ok;
}

WorkerPool::Next Closures::run_one() noexcept {
  std::unique_lock lock(mutex_);
  if (waiting_.empty()) return WorkerPool::Next::when_called;
  if (const Ticket ticket = waiting_.front().ticket; tracker_.tree.completed() < ticket) {
    lock.unlock();
    const bool over = tracker_.grace.wait(ticket, Urgency::normal, 500us) == Status::ok;
    return over ? WorkerPool::Next::now : WorkerPool::Next::soon;
  }
  Closure closure = std::move(waiting_.front());
  waiting_.pop_front();
  const std::uint64_t number = running_.emplace_back(taken_++);
  lock.unlock();
  closure.run();
  closure.run = nullptr;
  lock.lock();
  std::erase(running_, number);
  bytes_ -= closure.bytes;
  if (waiting_.empty() && running_.empty()) owner_.reset();
  return WorkerPool::Next::now;
}

std::uint64_t Closures::accepted() {
  const std::lock_guard lock(mutex_);
  return taken_ + waiting_.size();
}

bool Closures::ran_all_before(std::uint64_t number) {
  const std::lock_guard lock(mutex_);
  return taken_ >= number &&
         std::all_of(running_.begin(), running_.end(), [&](std::uint64_t other) { return other >= number; });
}

}  // namespace gracetree::host
