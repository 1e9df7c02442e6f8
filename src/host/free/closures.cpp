#include "host/free/closures.hpp"

#include <unistd.h>

#include <algorithm>

#include "host/os/exit_gate.hpp"
#include "host/os/race_detector.hpp"
#include "host/read/sections.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kEagerWait = 500us;  // for a grace period, before the wait goes over to naps
constexpr Duration kLongestNap = 20ms;
constexpr Duration kExitingNap = 1ms;
constexpr Duration kOtherSectionsNap = 1ms;

}  // namespace

Status Closures::add(std::function<void()>&& closure, std::size_t bytes, Refusal refusal, Attachment& owner) {
  if (!closure) return Status::invalid;
  watch_first_thread();
  const Ticket ticket = tracker_.grace.ticket();
  std::unique_lock lock(callers_mutex_);
  if (!pool_) refusal == Refusal::allowed ? start_pool() : try_starting_pool();
  incoming_.push_back({nullptr, 0, ticket});  // all that can throw comes before the charge
  const Status status = charge(bytes) ? Status::ok : Status::over_limit;
  if (status != Status::ok) {
    tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
    if (refusal == Refusal::allowed) {
      incoming_.pop_back();
      return status;
    }
    bytes = 0;
  }
  incoming_.back() = {std::move(closure), bytes, ticket};
  tally_.accepted.store(tally_.accepted.load(kRelaxed) + 1, kRelease);
  if (!owner_) owner_ = owner.shared_from_this();
  const std::shared_ptr<WorkerPool> asleep = incoming_.size() == 1 ? pool_ : nullptr;
  lock.unlock();
  if (asleep) asleep->call();
  return status;
}

// Counts the bytes against the process's cap, unless they do not fit. Each handle adds its own before it
// reads the others', so of two that do so at once, one sees the other.
bool Closures::charge(std::size_t bytes) noexcept {
  const std::uint64_t limit = tracker_.segment.shape().retired_limit;
  if (bytes == 0 || bytes > limit) return bytes == 0;
  std::uint64_t total = tally_.accepted_bytes += bytes;
  if (record_ != nullptr) {
    record_->for_each_other([&](const ClosureTally& other) {
      const std::uint64_t ran = other.ran_bytes.load();
      total += other.accepted_bytes.load() - ran;
    });
  }
  if (total - ran_bytes_seen_ > limit) ran_bytes_seen_ = tally_.ran_bytes.load();
  if (total - ran_bytes_seen_ <= limit) return true;
  tally_.accepted_bytes -= bytes;
  return false;
}

void Closures::start_pool() {
  watch_exit();
  pool_ = std::make_shared<WorkerPool>("gracetree-defer", tracker_.segment.service_cores(), call_,
                                       [this](const auto& work) {
                                         Sections::begin_running_frees(tracker_);
                                         work([this, thread = gettid()] { return run_one(thread); });
                                       });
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
  if (other_sections_ != nullptr) {
    if (*other_sections_ != 0) return kOtherSectionsNap;
    note_acquire(other_sections_);
  }
  const ExitPass pass;
  if (!pass.valid() && (tally_.barriers.load() == 0 || taken_ >= tally_.awaited.load())) return kExitingNap;
  Closure closure = std::move(batch_[next_++]);
  const std::uint64_t number = running_.emplace_back(Running{taken_++, thread}).number;
  lock.unlock();
  closure.run();
  closure.run = nullptr;
  tracker_.segment.end_forked_child();
  lock.lock();
  std::erase_if(running_, [&](const Running& other) { return other.number == number; });
  finished_.store(finished_.load(kRelaxed) + 1, kRelease);  // pairs with the load in pending()
  tally_.ran_bytes.fetch_add(closure.bytes);
  refill();  // lets go of the owner before a barrier can return
  tally_.ran.store(running_.empty() ? taken_ : running_.front().number, kRelease);  // pairs with ran_all()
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

Closures::Accepted Closures::accepted() const {
  Accepted accepted;
  const auto note = [&](const ClosureTally& tally) {
    const std::uint64_t count = tally.accepted.load();
    if (tally.ran.load() < count) accepted.emplace_back(&tally, count);
  };
  note(tally_);
  if (record_ != nullptr) record_->for_each_other(note);
  return accepted;
}

Closures::Demand::Demand(const Accepted& accepted) noexcept : accepted_(accepted) {
  for (const auto& [tally, count] : accepted_) {
    raise(tally->awaited, count);
    ++tally->barriers;
  }
}

Closures::Demand::~Demand() {
  for (const auto& one : accepted_) --one.first->barriers;
}

std::uint64_t Closures::pending() const noexcept {
  const std::uint64_t finished = finished_.load(kAcquire);
  return tally_.accepted.load(kRelaxed) - finished;
}

bool Closures::stop_if_idle() noexcept {
  std::shared_ptr<WorkerPool> pool;  // whose destructor runs after the lock's
  std::unique_lock lock(callers_mutex_, std::defer_lock);
  if (!try_lock_briefly(lock) || pending() != 0) return false;
  pool.swap(pool_);
  return true;
}

bool Closures::ran_all(const Accepted& accepted) {
  start_late_pool();
  return std::ranges::all_of(accepted,
                             [](const auto& one) { return one.first->ran.load(kAcquire) >= one.second; });
}

}  // namespace gracetree::host
