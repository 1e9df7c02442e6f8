#include "host/free/closures.hpp"

#include <algorithm>

namespace gracetree::host {

Status Closures::add(std::function<void()> closure, std::size_t bytes,
                     const std::shared_ptr<Attachment>& owner) {
  if (!closure) return Status::invalid;
  const Ticket ticket = tracker_.grace.ticket();
  const std::uint64_t limit = tracker_.segment.shape().retired_limit;
  std::unique_lock lock(callers_mutex_);
  if (bytes > limit - bytes_) bytes_ -= finished_bytes_.exchange(0);
  if (bytes > limit - bytes_) {
    tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
    return Status::over_limit;
  }
  if (!pool_) {
    pool_.emplace("gracetree-defer", tracker_.options.housekeeping_cores, call_,
                  [this](const auto& work) { work([this] { return run_one(); }); });
  }
  incoming_.push_back({std::move(closure), bytes, ticket});
  ++accepted_;
  bytes_ += bytes;
  if (!owner_) owner_ = owner;
  const bool first = incoming_.size() == 1;
  lock.unlock();
  if (first) pool_->call();
  return Status::ok;
}

// False if no closure is waiting.
bool Closures::refill() {
  if (next_ < batch_.size()) return true;
  batch_.clear();
  next_ = 0;
  const std::lock_guard lock(callers_mutex_);
  batch_.swap(incoming_);
  if (batch_.empty() && running_.empty()) owner_.reset();
  return !batch_.empty();
}

WorkerPool::Next Closures::run_one() noexcept {
  std::unique_lock lock(workers_mutex_);
  if (!refill()) return WorkerPool::Next::when_called;
  if (const Ticket ticket = batch_[next_].ticket; tracker_.tree.completed() < ticket) {
    lock.unlock();
    const bool over = tracker_.grace.wait(ticket, Urgency::normal, 500us) == Status::ok;
    return over ? WorkerPool::Next::now : WorkerPool::Next::soon;
  }
  Closure closure = std::move(batch_[next_++]);
  const std::uint64_t number = running_.emplace_back(taken_++);
  lock.unlock();
  closure.run();
  closure.run = nullptr;
  lock.lock();
  std::erase(running_, number);
  finished_bytes_.fetch_add(closure.bytes);
  refill();  // lets go of the owner before a barrier can return
  return WorkerPool::Next::now;
}

std::uint64_t Closures::accepted() {
  const std::lock_guard lock(callers_mutex_);
  return accepted_;
}

bool Closures::ran_all_before(std::uint64_t number) {
  const std::lock_guard lock(workers_mutex_);
  return taken_ >= number &&
         std::all_of(running_.begin(), running_.end(), [&](std::uint64_t other) { return other >= number; });
}

}  // namespace gracetree::host
