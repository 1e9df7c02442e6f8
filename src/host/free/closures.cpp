#include "host/free/closures.hpp"

#include <unistd.h>

#include <algorithm>

#include "host/segment/attachment.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kEagerWait = 500us;  // for a grace period, before the wait goes over to naps
constexpr Duration kLongestNap = 20ms;

}  // namespace

Status Closures::add(std::function<void()>&& closure, std::size_t bytes, Refusal refusal, Attachment& owner) {
  if (!closure) return Status::invalid;
  const Ticket ticket = tracker_.grace.ticket();
  const std::uint64_t limit = tracker_.segment.shape().retired_limit;
  std::unique_lock lock(callers_mutex_);
  if (bytes > limit - bytes_) bytes_ -= finished_bytes_.exchange(0);
  const Status status = bytes > limit - bytes_ ? Status::over_limit : Status::ok;
  if (status != Status::ok) {
    tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
    if (refusal == Refusal::allowed) return status;
    bytes = 0;
  }
  if (!pool_) refusal == Refusal::allowed ? start_pool() : try_starting_pool();
  incoming_.push_back({std::move(closure), bytes, ticket});
  accepted_.store(accepted_.load(kRelaxed) + 1, kRelaxed);
  bytes_ += bytes;
  if (!owner_) owner_ = owner.shared_from_this();
  const std::shared_ptr<WorkerPool> asleep = incoming_.size() == 1 ? pool_ : nullptr;
  lock.unlock();
  if (asleep) asleep->call();
  return status;
}

void Closures::start_pool() {
  pool_ = std::make_shared<WorkerPool>(
      "gracetree-defer", tracker_.options.housekeeping_cores, call_,
      [this](const auto& work) { work([this, thread = gettid()] { return run_one(thread); }); });
}

// Each later add(), barrier and patrol tries again.
void Closures::try_starting_pool() noexcept {
  try {
    start_pool();
  } catch (const Error&) {
    return;
  }
}

void Closures::start_late_pool() noexcept {
  const std::unique_lock lock(callers_mutex_, std::try_to_lock);
  if (lock && !pool_ && !incoming_.empty()) try_starting_pool();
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

Duration Closures::run_one(int thread) noexcept {
  std::unique_lock lock(workers_mutex_);
  if (!refill()) return WorkerPool::kWhenCalled;
  if (const Ticket ticket = batch_[next_].ticket; tracker_.tree.completed() < ticket) {
    lock.unlock();
    return await(ticket);
  }
  Closure closure = std::move(batch_[next_++]);
  const std::uint64_t number = running_.emplace_back(Running{taken_++, thread}).number;
  lock.unlock();
  closure.run();
  closure.run = nullptr;
  lock.lock();
  std::erase_if(running_, [&](const Running& other) { return other.number == number; });
  finished_.store(finished_.load(kRelaxed) + 1, kRelease);  // pairs with the load in pending()
  finished_bytes_.fetch_add(closure.bytes);
  refill();  // lets go of the owner before a barrier can return
  return WorkerPool::kNow;
}

// Behind a long section, naps for an eighth of the time that it has waited.
Duration Closures::await(Ticket ticket) noexcept {
  const Instant time = now();
  if (awaited_.exchange(ticket, kRelaxed) != ticket) awaited_since_.store(time, kRelaxed);
  const Duration waited = time - awaited_since_.load(kRelaxed);
  if (tracker_.grace.wait(ticket, Urgency::normal, waited < kEagerWait ? kEagerWait : 0ns) == Status::ok)
    return WorkerPool::kNow;
  return std::clamp(waited / 8, kEagerWait / 8, kLongestNap);
}

std::optional<Report> Closures::find_stuck(Instant time) {
  const std::unique_lock lock(workers_mutex_, std::try_to_lock);  // the stall detector waits for nobody
  if (!lock) return std::nullopt;
  start_late_pool();
  for (Running& running : running_) running.first_seen = running.first_seen.value_or(time);
  for (Running& running : running_) {
    const Duration age = time - running.first_seen.value_or(time);
    if (age < tracker_.options.stall_after || std::exchange(running.reported, true)) continue;
    return Report{.kind = ReportKind::stuck_free,
                  .name = "closure",
                  .process = getpid(),
                  .thread = running.thread,
                  .age = age,
                  .evidence = "a deferred closure or deleter has not returned"};
  }
  return std::nullopt;
}

std::uint64_t Closures::accepted() {
  const std::lock_guard lock(callers_mutex_);
  return accepted_;
}

std::uint64_t Closures::pending() const noexcept {
  const std::uint64_t finished = finished_.load(kAcquire);
  return accepted_.load(kRelaxed) - finished;
}

bool Closures::stop_if_idle() noexcept {
  std::shared_ptr<WorkerPool> pool;  // whose destructor runs after the lock's
  std::unique_lock lock(callers_mutex_, std::defer_lock);
  if (!try_lock_briefly(lock) || pending() != 0) return false;
  pool.swap(pool_);
  return true;
}

bool Closures::ran_all_before(std::uint64_t number) {
  const std::lock_guard lock(workers_mutex_);
  start_late_pool();
  return taken_ >= number &&
         std::ranges::all_of(running_, [&](const Running& other) { return other.number >= number; });
}

}  // namespace gracetree::host
