#include "host/free/closures.hpp"

#include <unistd.h>

#include <algorithm>

#include "host/os/exit_gate.hpp"
#include "host/os/race_detector.hpp"
#include "host/os/try_allocating.hpp"
#include "host/read/sections.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kEagerWait = 500us;  // for a grace period, before the wait goes over to naps
constexpr Duration kLongestNap = 200ms;
constexpr Duration kExitingNap = 1ms;
constexpr Duration kExcusedEvery = 10ms;
constexpr Duration kOtherSectionsNap = 1ms;
constexpr Duration kShortageNap = 10ms;
// After a round of several closures, so that a stream of them shares grace periods and wakeups.
constexpr Duration kGathering = 100us;
// A worker that frees just behind a caller that allocates takes the allocator's lines from it at every step.
constexpr std::size_t kFlood = 512;  // closures in a round
constexpr Duration kFloodGathering = 1ms;
constexpr std::size_t kLargestSpare = 1 << 17;  // closures
// Closures in a row must take far less time than makes the pool call in another thread.
constexpr unsigned kMostInARow = 128;
constexpr Duration kQuickRow = 50us;
constexpr std::ptrdiff_t kFetchedAhead = 16;  // closures

// How many bytes a shard is charged ahead, and a worker gives back late.
constexpr std::uint64_t slack_of(std::uint64_t limit) {
  return std::min<std::uint64_t>(limit / 4096, 64 << 10);
}

unsigned number_of_this_thread() noexcept {
  static constinit std::atomic<unsigned> threads{0};
  static constinit thread_local unsigned own = 0;
  if (own == 0) [[unlikely]] {
    own = ++threads;
    watch_first_thread();
  }
  return own;
}

// A destructor may be joining a writer that tries again at the cap, which no closure will now make room
// under.
bool exit_excuses_cap() noexcept {
  static constinit std::atomic<Instant> next{};
  Instant due = next.load();
  return exit_is_slow() && now() >= due && next.compare_exchange_strong(due, now() + kExcusedEvery);
}

}  // namespace

Closures::Closures(Tracker& tracker) : tracker_(tracker), unused_batches_(shards_.size()) {
  spares_.reserve(shards_.size());
  running_.reserve(shards_.size());
}

Status Closures::add(std::function<void()>&& closure, std::size_t bytes, Refusal refusal, Attachment& owner,
                     const void* object) {
  if (!closure) return Status::invalid;
  const std::size_t index = number_of_this_thread() % shards_.size();
  Shard& shard = shards_[index];
  const Ticket ticket = tracker_.grace.ticket_after_fence();
  std::unique_lock lock(shard.mutex);
  const bool is_first = shard.closures.empty();
  std::unique_lock listing(callers_mutex_, std::defer_lock);
  if (is_first || lacks_pool_.load(kRelaxed)) {
    listing.lock();
    if (!pool_) refusal == Refusal::allowed ? start_pool() : try_starting_pool();
  }
  Closure& entry = shard.closures.emplace_back();  // all that can throw comes before the charge
  Status status = charge(shard, bytes) ? Status::ok : Status::over_limit;
  if (status != Status::ok) {
    tracker_.header.refused_retirements.fetch_add(1, kRelaxed);
    if (refusal == Refusal::allowed && !exit_excuses_cap()) {
      shard.closures.pop_back();
      return status;
    }
    if (refusal == Refusal::allowed) status = Status::ok;
    bytes = 0;
  }
  entry.run.swap(closure);
  entry.bytes = bytes;
  entry.ticket = ticket;
  entry.object = object;
  shard.added.store(shard.added.load(kRelaxed) + 1, kRelaxed);
  // A worker may have had this memory last, and the next call's fence would wait for it.
  if (shard.closures.capacity() - shard.closures.size() >= kFetchedAhead)
    prefetch_to_write(&entry + kFetchedAhead);
  if (!is_first) return status;

  const bool begins_round = std::exchange(listed_, listed_ | bit(index)) == 0;
  if (begins_round) tally_.accepted.store(tally_.accepted.load(kRelaxed) + 1, kRelease);
  if (!owner_) owner_ = owner.shared_from_this();
  const std::shared_ptr<WorkerPool> asleep = begins_round ? pool_ : nullptr;
  listing.unlock();
  lock.unlock();
  if (asleep) asleep->call();
  return status;
}

// Counts the bytes against the process's cap, unless they do not fit. Near the cap nothing is charged ahead.
bool Closures::charge(Shard& shard, std::size_t bytes) noexcept {
  if (bytes > shard.allowance) {
    const std::uint64_t limit = tracker_.segment.shape().retired_limit;
    if (bytes > limit) return false;
    const std::uint64_t lacking = bytes - shard.allowance;
    const bool ahead = bytes < slack_of(limit) && charge_within(lacking + slack_of(limit), limit / 2);
    if (!ahead && !charge_within(lacking, limit)) return false;
    shard.allowance = bytes + (ahead ? slack_of(limit) : 0);
  }
  shard.allowance -= bytes;
  return true;
}

// Each handle adds its own bytes before it reads the others', so of two that do so at once, one sees the
// other.
bool Closures::charge_within(std::uint64_t bytes, std::uint64_t limit) noexcept {
  const std::uint64_t seen = ran_bytes_seen_.load();
  std::uint64_t total = tally_.accepted_bytes += bytes;
  if (record_ != nullptr) {
    record_->for_each_other([&](const ClosureTally& other) {
      const std::uint64_t ran = other.ran_bytes.load();
      total += other.accepted_bytes.load() - ran;
    });
  }
  if (total - seen <= limit) return true;
  const std::uint64_t ran = ran_bytes_seen_ = tally_.ran_bytes.load();
  if (total - std::min(total, ran) <= limit) return true;
  tally_.accepted_bytes -= bytes;
  return false;
}

void Closures::start_pool() {
  watch_exit();
  pool_ = std::make_shared<WorkerPool>("gracetree-defer", tracker_.segment.service_cores(), call_,
                                       [this](const auto& work) {
                                         Sections::begin_running_frees(tracker_);
                                         work([this, thread = gettid()] { return run_some(thread); });
                                       });
  lacks_pool_ = false;
}

// Each later add(), barrier and patrol tries again.
void Closures::try_starting_pool() noexcept {
  try {
    start_pool();
  } catch (const std::exception&) {
    lacks_pool_ = true;
  }
}

void Closures::start_late_pool() noexcept {
  const std::unique_lock lock(callers_mutex_, std::try_to_lock);
  if (lock && !pool_ && listed_ != 0) try_starting_pool();
}

// Needs an unused batch for each shard.
void Closures::take_round() {
  std::unique_lock listing(callers_mutex_);
  const std::uint64_t listed = std::exchange(listed_, 0);
  listing.unlock();
  if (listed == 0) return drop_spares();
  ++rounds_;
  std::size_t count = 0;
  for_each_bit(listed, [&](unsigned index) {
    batches_.splice(batches_.end(), unused_batches_, unused_batches_.begin());
    Batch& batch = batches_.back();
    Shard& shard = shards_[index];
    const std::lock_guard lock(shard.mutex);
    batch.closures.swap(shard.closures);
    if (batch.closures.size() >= kFlood && !spares_.empty()) {
      shard.closures.swap(spares_.back());
      spares_.pop_back();
      lent_ |= bit(index);
    }
    tally_.ran_bytes += std::exchange(shard.allowance, 0);
    count += batch.closures.size();
  });
  if (count > 1) gather_until_ = now() + (count < kFlood ? kGathering : kFloodGathering);
  if (count < kFlood) drop_spares();
}

// Otherwise each caller in a flood would grow a new vector in each round.
void Closures::keep_as_spare(std::vector<Closure> done) noexcept {
  if (done.size() < kFlood || done.capacity() > kLargestSpare || spares_.size() == spares_.capacity()) return;
  done.clear();
  spares_.push_back(std::move(done));
}

void Closures::drop_spares() noexcept {
  spares_.clear();
  for_each_bit(std::exchange(lent_, 0), [&](unsigned index) {
    std::vector<Closure> unused;
    Shard& shard = shards_[index];
    const std::lock_guard lock(shard.mutex);
    if (shard.closures.empty()) shard.closures.swap(unused);
  });
}

bool Closures::all_claimed() const noexcept {
  return std::ranges::none_of(batches_, [](const Batch& batch) { return batch.next_ticket().has_value(); });
}

// A due batch that has no worker, or else the one whose next closure is due first. With that closure's
// ticket.
std::pair<Closures::Batch*, Ticket> Closures::choose_batch(Ticket completed) noexcept {
  std::pair<Batch*, Ticket> chosen{};
  bool chosen_is_ready = false;
  for (Batch& batch : batches_) {
    const std::optional<Ticket> ticket = batch.next_ticket();
    if (!ticket) continue;
    const bool ready = batch.workers == 0 && completed >= *ticket;
    if (chosen.first != nullptr && (ready == chosen_is_ready ? *ticket >= chosen.second : !ready)) continue;
    chosen = {&batch, *ticket};
    chosen_is_ready = ready;
  }
  return chosen;
}

std::optional<Ticket> Closures::Batch::next_ticket() const noexcept {
  const std::size_t index = next.load(kRelaxed);
  return index < closures.size() ? std::optional(closures[index].ticket) : std::nullopt;
}

bool Closures::Batch::is_due(Ticket completed) const noexcept {
  const std::optional<Ticket> ticket = next_ticket();
  return ticket && completed >= *ticket;
}

Closures::Closure* Closures::Batch::claim(Ticket completed) noexcept {
  for (std::size_t index = next.load(kRelaxed);
       index < closures.size() && completed >= closures[index].ticket;) {
    if (next.compare_exchange_weak(index, index + 1, kRelaxed)) return &closures[index];
  }
  return nullptr;
}

Duration Closures::run_some(int thread) noexcept {
  std::unique_lock lock(workers_mutex_);
  const std::uint64_t step = ++steps_;
  if (all_claimed()) {
    if (const Duration left = gather_until_ - now(); left > 0ns && tally_.barriers.load() == 0) {
      lock.unlock();
      nap(left);  // which no caller has to end
      return WorkerPool::kNow;
    }
    if (!try_allocating([&] { unused_batches_.resize(shards_.size()); })) return kShortageNap;
    take_round();
  }
  const Ticket completed = tracker_.tree.completed();
  const auto [batch, ticket] = choose_batch(completed);
  if (batch == nullptr) return WorkerPool::kWhenCalled;
  if (completed < ticket) {
    lock.unlock();
    return await(ticket);
  }
  if (other_sections_ != nullptr) {
    if (*other_sections_ != 0) return kOtherSectionsNap;
    note_acquire(other_sections_);
  }
  Running running{.round = rounds_ - 1, .thread = thread};
  const ExitPass pass;
  if (!pass.admits([&] { return tally_.barriers.load() != 0 && running.round < tally_.awaited.load(); })) {
    lock.unlock();
    explain_slow_exit();
    return kExitingNap;
  }
  if (!try_allocating([&] { running_.push_back(&running); })) return kShortageNap;
  ++batch->workers;
  do {
    const unsigned most = in_a_row_;
    lock.unlock();
    const Instant begin = now();
    run_row(*batch, completed, most, running);
    const bool quick = now() - begin < kQuickRow;
    lock.lock();
    in_a_row_ = quick ? std::min(2 * most, kMostInARow) : 1;
    count_finished(running);
  } while (stays_with(*batch, completed, step));
  --batch->workers;
  std::erase(running_, &running);
  settle();
  return WorkerPool::kNow;
}

// A worker that has a batch to itself goes on with it if another has taken the lead since its step began, or
// in order that one does.
bool Closures::stays_with(const Batch& batch, Ticket completed, std::uint64_t step) const noexcept {
  if (batch.workers != 1 || !batch.is_due(completed) || exit_has_begun()) return false;
  const auto lacks_worker = [&](const Batch& other) { return other.workers == 0 && other.is_due(completed); };
  return steps_ != step || (running_.size() < tracker_.segment.service_cores().list.size() &&
                            std::ranges::any_of(batches_, lacks_worker));
}

std::uint64_t Closures::count_finished(Running& running) noexcept {
  const std::uint64_t finished = running.finished.load(kAcquire);
  finished_.fetch_add(finished - std::exchange(running.counted, finished), kRelease);  // pairs with pending()
  return finished;
}

// Claims them one by one, so that another worker can go on past a slow one.
void Closures::run_row(Batch& batch, Ticket completed, unsigned most, Running& running) noexcept {
  const std::uint64_t slack = slack_of(tracker_.segment.shape().retired_limit);
  std::uint64_t bytes = 0;
  for (unsigned count = 0; count < most; ++count) {
    Closure* const closure = batch.claim(completed);
    if (closure == nullptr) break;
    if (&batch.closures.back() - closure >= kFetchedAhead) prefetch_to_write(closure[kFetchedAhead].object);
    closure->run();
    closure->run = nullptr;
    tracker_.segment.end_forked_child();
    bytes += closure->bytes;
    if (bytes > slack) tally_.ran_bytes += std::exchange(bytes, 0);
    running.finished.store(running.finished.load(kRelaxed) + 1, kRelease);  // pairs with count_finished()
    if (exit_has_begun()) break;
  }
  tally_.ran_bytes += bytes;
}

// Drops the batches that are done, and tells barriers. The owner is let go before one can return.
void Closures::settle() noexcept {
  for (auto batch = batches_.begin(); batch != batches_.end();) {
    if (batch->workers == 0 && batch->next == batch->closures.size()) {
      keep_as_spare(std::move(batch->closures));
      batch->closures.clear();
      batch->next = 0;
      unused_batches_.splice(unused_batches_.end(), batches_, batch++);
    } else {
      ++batch;
    }
  }
  if (batches_.empty()) {
    const std::lock_guard listing(callers_mutex_);
    if (listed_ == 0) {
      spares_.clear();  // a worker that has lost the lead takes no further round
      owner_.reset();
    }
  }
  std::uint64_t ran = all_claimed() ? rounds_ : rounds_ - 1;
  if (!running_.empty()) ran = running_.front()->round;
  tally_.ran.store(ran, kRelease);  // pairs with ran_all()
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
  for (Running* const each : running_) {
    Running& running = *each;
    const std::uint64_t finished = count_finished(running);
    if (!running.first_seen || finished != running.finished_when_seen) {
      running.finished_when_seen = finished;
      running.first_seen = time;
      running.reported = false;
    }
    const Duration age = time - running.first_seen.value_or(time);
    if (age < tracker_.options.stall_after || running.reported) continue;
    Report report{.kind = ReportKind::stuck_free,
                  .name = "closure",
                  .process = getpid(),
                  .thread = running.thread,
                  .age = age,
                  .evidence = "a deferred closure or deleter has not returned"};
    running.reported = true;
    return report;
  }
  return std::nullopt;
}

Closures::Accepted Closures::accepted() const noexcept {
  Accepted accepted;
  note_group(accepted, nullptr);
  return accepted;
}

// The first group begins with this handle's tally. A later group's counts are read later, which is only
// stricter.
void Closures::note_group(Accepted& accepted, const ClosureTally* after) const noexcept {
  accepted.size_ = 0;
  const auto note = [&](const ClosureTally& tally) {
    if (accepted.size_ == accepted.counts_.size() || (after != nullptr && &tally <= after)) return;
    const std::uint64_t count = tally.accepted.load();
    if (tally.ran.load() < count) accepted.counts_[accepted.size_++] = {&tally, count};
  };
  if (after == nullptr) note(tally_);
  if (record_ != nullptr) record_->for_each_other(note);
}

void Closures::Accepted::add_demand() const noexcept {
  for (const auto& [tally, rounds] : counts()) {
    raise(tally->awaited, rounds);
    ++tally->barriers;
  }
}

void Closures::Accepted::drop_demand() const noexcept {
  for (const Count& count : counts()) --count.tally->barriers;
}

Closures::Demand::Demand(Accepted& accepted) noexcept : accepted_(accepted) {
  accepted_.demanded_ = true;
  accepted_.add_demand();
}

Closures::Demand::~Demand() {
  accepted_.drop_demand();
  accepted_.demanded_ = false;
}

std::uint64_t Closures::pending() const noexcept {
  const std::uint64_t finished = finished_.load(kAcquire);
  std::uint64_t added = 0;
  for (const Shard& shard : shards_) added += shard.added.load(kRelaxed);
  return added - finished;
}

bool Closures::stop_if_idle() noexcept {
  std::shared_ptr<WorkerPool> pool;  // whose destructor runs after the lock's
  std::unique_lock lock(callers_mutex_, std::defer_lock);
  if (!try_lock_briefly(lock) || pending() != 0) return false;
  pool.swap(pool_);
  return true;
}

bool Closures::ran_all(Accepted& accepted) noexcept {
  start_late_pool();
  if (accepted.size_ != 0) futex_wake(call_, ~0U);  // ends a nap behind a long section
  const auto has_run = [](const Accepted::Count& count) {
    return count.tally->ran.load(kAcquire) >= count.rounds;
  };
  while (std::ranges::all_of(accepted.counts(), has_run)) {
    if (accepted.size_ < accepted.counts_.size()) return true;
    if (accepted.demanded_) accepted.drop_demand();
    note_group(accepted, accepted.counts_.back().tally);
    if (accepted.demanded_) accepted.add_demand();
  }
  return false;
}

}  // namespace gracetree::host
