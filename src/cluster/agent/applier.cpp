#include "cluster/agent/applier.hpp"

#include <sys/resource.h>

#include <asio/post.hpp>

#include "cluster/io/thread.hpp"
#include "host/os/os.hpp"
#include "host/read/exemption.hpp"

namespace gracetree::cluster {
namespace {

using namespace std::chrono_literals;

/// News of a batch applied rides with news of its grace period, unless that takes longer than this.
constexpr auto kWaitSlice = 10ms;
/// A long stall must not make the list of waits grow without bound.
constexpr std::size_t kMaxWaits = 1024;

/// No wave waits for a coordinator's replica, so this thread lets the root and etcd go first.
void give_way() {
  ::setpriority(PRIO_PROCESS, 0, ::getpriority(PRIO_PROCESS, 0) + 10);  // On Linux, for this thread only.
  host::request_long_slice(50ms);
}

/// Measures a scope by its thread's CPU time. Time spent waiting counts for less, since on a busy core that
/// thread mostly waits for its turn.
class CostMeter {
 public:
  explicit CostMeter(std::chrono::nanoseconds& cost) : cost_(cost) {}
  CostMeter(const CostMeter&) = delete;
  CostMeter& operator=(const CostMeter&) = delete;
  ~CostMeter() {
    cost_ = std::max(cpu_time() - cpu_began_, (std::chrono::steady_clock::now() - began_) / kWaitingDiscount);
  }

 private:
  static constexpr int kWaitingDiscount = 8;

  static std::chrono::nanoseconds cpu_time() {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  std::chrono::nanoseconds& cost_;
  std::chrono::nanoseconds cpu_began_ = cpu_time();
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
};

}  // namespace

Applier::Applier(Context& context, Domain& domain, Replica& replica, Ledger& ledger, const fs::path& folder,
                 std::function<void()> moved)
    : context_(context),
      domain_(domain),
      replica_(replica),
      ledger_(ledger),
      moved_(std::move(moved)),
      checkpoints_(context, folder),
      marks_{.applied = ledger.point().position},
      job_thread_(start_thread("gt-apply", [this] { run_jobs(); })),
      grace_thread_(start_thread("gt-grace", [this] { await_grace_periods(); })) {}

Applier::~Applier() {
  {
    const std::lock_guard lock(mutex_);
    stop_.raise();
  }
  job_added_.notify_one();
  wait_added_.notify_one();
  job_thread_.join();
  grace_thread_.join();
}

void Applier::apply(protocol::Delivery batch) {
  enqueue([this, batch = std::move(batch)] { apply_now(batch); });
}

void Applier::write_checkpoint(
    std::function<void(std::optional<protocol::LogPoint>, protocol::Duration)> finished) {
  const auto cost = std::make_shared<std::chrono::nanoseconds>();
  const auto write = [this, cost] {
    const CostMeter meter(*cost);
    if (ledger_.restoring != 0 || ledger_.started > ledger_.point().position.value) {
      throw Error("an earlier agent left a batch or a restore unfinished");
    }
    checkpoints_.write(ledger_.point(), replica_);
    return ledger_.point();
  };
  enqueue_attempt("write a checkpoint", write, [cost, finished = std::move(finished)](auto point) {
    finished(point, std::chrono::duration_cast<protocol::Duration>(*cost));
  });
}

void Applier::fetch_checkpoint(protocol::Position at_least, Finished finished) {
  const auto fetch = [this, at_least] {
    return restore([&](const auto& into) { return checkpoints_.fetch(at_least, into, stop_); });
  };
  enqueue_attempt("catch up", fetch, std::move(finished));
}

void Applier::recover(Finished finished) {
  enqueue([this, finished = std::move(finished)] {
    const auto newest = checkpoints_.newest_intact();
    if (newest && (newest->position > ledger_.point().position || ledger_.restoring != 0)) {
      restore([&](const auto& into) { return checkpoints_.load(newest->position, into); });
    }
    asio::post(context_.io, [finished, newest] { finished(newest); });
  });
}

Applier::Marks Applier::marks() const {
  const std::lock_guard lock(mutex_);
  return marks_;
}

std::chrono::nanoseconds Applier::held_for() const {
  const std::lock_guard lock(mutex_);
  return waits_.empty() ? 0ns : std::max(1ns, Clock::now() - waits_.front().since);
}

void Applier::enqueue(std::function<void()> job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.push_back(std::move(job));
  }
  // The thread may take this one's core, so it is woken only after the children's frames have left.
  asio::post(context_.io, [this] { job_added_.notify_one(); });
}

void Applier::enqueue_attempt(const char* what, std::function<protocol::LogPoint()> attempt,
                              Finished finished) {
  enqueue([this, what, attempt = std::move(attempt), finished = std::move(finished)] {
    std::optional<protocol::LogPoint> point;
    try {
      point = attempt();
    } catch (const std::exception& error) {
      context_.log.warn("cannot {}: {}", what, error.what());
    }
    asio::post(context_.io, [finished, point] { finished(point); });
  });
}

void Applier::run_jobs() {
  thread_id_ = ::gettid();
  host::exempt_this_thread();
  if (context_.is_coordinator()) give_way();
  try {
    for (;;) {
      std::unique_lock lock(mutex_);
      job_added_.wait(lock, [this] { return !jobs_.empty() || stop_.raised(); });
      if (stop_.raised()) return;
      const auto job = std::move(jobs_.front());
      jobs_.pop_front();
      lock.unlock();
      job();
    }
  } catch (...) {
    asio::post(context_.io, [error = std::current_exception()] { std::rethrow_exception(error); });
  }
}

void Applier::apply_now(const protocol::Delivery& batch) {
  if (ledger_.restoring != 0) {
    throw Error(fmt::format("domain {} holds half a checkpoint; remove it", context_.member().domain));
  }
  const auto& events = context_.options.events;
  const auto position = batch.point().position;
  const auto freed = batch.freed_through();
  if (freed > marks().freed) {
    replica_.release(to_public(freed));
    emit(events.freed, to_public(freed));
  }
  const bool has_records = apply_records(batch);
  ledger_.set_point(batch.point());
  emit(events.applied, to_public(position));

  if (!context_.is_coordinator() && (has_records || !ticket_)) {
    Ticket ticket;
    if (!batch.expedited() || domain_.expedite(ticket) != gracetree::Status::ok)
      ticket = domain_.start_grace_period();
    ticket_ = ticket;
  }
  // With no reader in a section the grace period is over at once, and the other thread need not be woken.
  const bool passed = ticket_ && held_for() == 0ns && domain_.poll(*ticket_);
  if (passed) emit(events.passed, to_public(position));
  const bool must_wait = ticket_ && !passed;
  {
    const std::lock_guard lock(mutex_);
    marks_.applied = position;
    marks_.freed = std::max(marks_.freed, freed);
    ++marks_.batches;
    if (passed) marks_.passed = position;
    if (waits_.size() == kMaxWaits) waits_.pop_back();
    if (must_wait) waits_.push_back({*ticket_, position, Clock::now()});
  }
  if (must_wait) {
    wait_added_.notify_one();
  } else {
    announce();
  }
}

// Returns whether the batch has any record, even one that only waits for a grace period.
bool Applier::apply_records(const protocol::Delivery& batch) {
  const auto started = ledger_.started.load();
  const auto finished = ledger_.finished.load();
  bool any = false;
  records_.clear();
  with_handler_.clear();
  batch.for_each_record([&](const protocol::LoggedRecord& record) {
    any = true;
    if (record.update.empty() || record.position.value <= finished) return;
    records_.push_back({to_public(record.position), record.update, record.position.value == started});
    with_handler_.push_back(record.handler_kind != 0);
  });
  if (records_.empty()) return any;
  replica_.begin_batch(records_);
  for (std::size_t i = 0; i < records_.size(); ++i) {
    const Record& record = records_[i];
    ledger_.started.store(static_cast<std::uint64_t>(record.position), std::memory_order_release);
    // Keeps the replica's writes after that note, for a successor that finds this thread dead.
    std::atomic_signal_fence(std::memory_order_seq_cst);
    const Verdict verdict = replica_.decide(record);
    context_.verdicts.note({static_cast<std::uint64_t>(record.position)}, verdict, with_handler_[i]);
    ledger_.finished.store(static_cast<std::uint64_t>(record.position), std::memory_order_release);
  }
  replica_.end_batch();
  return true;
}

protocol::LogPoint Applier::restore(
    const std::function<protocol::LogPoint(const Checkpoints::Restore&)>& from) {
  const auto point = from([this](std::istream& snapshot) {
    ledger_.restoring = 1;
    replica_.restore(snapshot);
  });
  // The flag falls before the point moves: a successor then either restores again or finds both in order.
  ledger_.started = ledger_.finished = point.position.value;
  ledger_.restoring = 0;
  ledger_.set_point(point);
  ticket_.reset();
  emit(context_.options.events.restored, to_public(point.position));
  const std::lock_guard lock(mutex_);
  marks_.applied = point.position;
  return point;
}

void Applier::await_grace_periods() {
  for (;;) {
    std::unique_lock lock(mutex_);
    wait_added_.wait(lock, [this] { return !waits_.empty() || stop_.raised(); });
    if (stop_.raised()) return;
    const auto oldest = waits_.front();
    lock.unlock();
    if (domain_.wait(oldest.ticket, kWaitSlice) == gracetree::Status::ok) {
      emit(context_.options.events.passed, to_public(oldest.position));
      lock.lock();
      waits_.pop_front();
      marks_.passed = oldest.position;
      lock.unlock();
    }
    announce();
  }
}

void Applier::announce() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(announcing_, true)) return;
  }
  asio::post(context_.io, [this] {
    {
      const std::lock_guard lock(mutex_);
      announcing_ = false;
    }
    moved_();
  });
}

}  // namespace gracetree::cluster
