#include "cluster/agent/apply/applier.hpp"

#include <asio/post.hpp>

#include "cluster/agent/apply/replica_failure.hpp"
#include "cluster/files/background.hpp"
#include "cluster/protocol/log/batch.hpp"
#include "host/os/threads.hpp"
#include "host/read/exemption.hpp"

namespace gracetree::cluster {
namespace {

/// Writers wait for a coordinator's replica only once the log is filling. A smaller log leaves the replica no
/// time to wait for a crowded core.
constexpr std::uint64_t kLeastLogToLagIn = 128 << 20;
using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kFirstRetryPause = 50ms;
constexpr std::chrono::milliseconds kLongestRetryPause = 2s;
/// Unless frees are held, a replica has gathered its blocks and freed the old ones well within this.
constexpr auto kLongestWaitForFrees = 700ms;
/// What a replica prepares for so many records stays in its core's cache until it applies them.
constexpr std::size_t kRecordsInRun = 512;
/// Jobs that wait are run without an iteration of the loop for this long, so that they share its messages.
constexpr auto kLongestStreak = 1ms;

}  // namespace

Applier::Applier(Context& context, Domain& domain, Replica& replica, ResumeState& resume, MemberFiles& files,
                 HostCache* cache, std::function<void()> moved)
    : context_(context),
      domain_(domain),
      replica_(replica),
      resume_(resume),
      released_(released_mark(domain)),
      loads_(LoadState::open(domain)),
      files_(files),
      cache_(cache),
      moved_(std::move(moved)),
      marks_{.applied = resume.point().position},
      holding_{.point = resume.point()},
      checkpoints_(context, files, stop_),
      stager_(context, domain, replica, files.fetcher, loads_,
              [this] {
                enqueue([this] { advance_staging(); });
                announce();
              }),
      grace_(context, domain, [this] { announce(); }) {
  if (const auto image = loads_.next.get().image) next_image_ = files.store.pin(*image);
  publish_last_loads();
  if (partial_ != nullptr && !context.is_coordinator()) {
    gainer_.emplace(
        context, files, *partial_, [this] { enqueue([this] { gain_parts(); }); },
        std::bind_front(&Applier::set_last_load, this));
  }
  job_thread_ = start_thread("gt-apply", [this] { run_jobs(); });
}

Applier::~Applier() {
  {
    const std::lock_guard lock(mutex_);
    stop_.raise();
  }
  cache_judged_.notify_one();
  jobs_.close();
  job_thread_.join();
}

void Applier::apply(protocol::Delivery batch) {
  // An earlier batch may be waiting for the room that these frees make.
  complete_ = std::max(complete_.load(), batch.freed_through());
  lookout_.note_waiting(batch);
  enqueue([this, batch = std::move(batch), drops = drops_.load()] {
    retry_until_done("apply the log", [&] {
      if (drops == drops_) apply_now(batch);
    });
    lookout_.note_done();
    gain_parts();
  });
}

void Applier::drop_batches(std::function<void()> finished) {
  ++drops_;
  enqueue([this, finished = std::move(finished)] { asio::post(context_.io, finished); });
}

void Applier::complete(protocol::Position through) {
  complete_ = std::max(complete_.load(), through);
  enqueue([this] {
    retry_until_done("free", [this] { release_complete(); });
    announce();
  });
}

void Applier::pass_applied() {
  enqueue([this] {
    const protocol::Position applied = resume_.point().position;
    if (applied > followed_) grace_.follow(followed_ = applied, true, false);
    announce();
  });
}

void Applier::propose(LogTime now, std::function<void(const std::optional<Proposal>&)> finished) {
  enqueue([this, now, finished = std::move(finished)] {
    std::optional<Proposal> proposal;
    if (resume_.restoring == 0 && resume_.started == resume_.finished && replica_.proposal_due() <= now)
      attempt("propose a record", [&] { proposal = replica_.propose(now); });
    asio::post(context_.io, [finished, proposal = std::move(proposal)] { finished(proposal); });
  });
}

Applier::Marks Applier::marks() const {
  // In this order, so that `passed` is ahead of `applied` only within a batch that has failed.
  const protocol::Position passed = grace_.passed();
  const std::lock_guard lock(mutex_);
  Marks marks = marks_;
  marks.passed = passed;
  return marks;
}

Applier::Holding Applier::holding() const {
  const std::lock_guard lock(mutex_);
  return holding_;
}

Applier::Trouble Applier::trouble() const {
  const std::lock_guard lock(mutex_);
  Trouble trouble = trouble_;
  trouble.call = call_;
  trouble.position = {resume_.started};
  return trouble;
}

void Applier::run_jobs() {
  host::exempt_this_thread();
  if (!context_.is_coordinator()) {
    host::request_short_slice();
  } else if (context_.logged.log_limit_bytes >= kLeastLogToLagIn) {
    give_way();
  }
  try {
    for (auto job = jobs_.pop(); job && !stop_.raised(); job = jobs_.pop()) {
      const auto until = std::chrono::steady_clock::now() + kLongestStreak;
      while (job) {
        std::exchange(job, nullptr)();
        if (std::chrono::steady_clock::now() < until && !stop_.raised()) job = jobs_.try_pop();
        const std::lock_guard lock(mutex_);
        ++trouble_.jobs_finished;
      }
    }
  } catch (...) {
    asio::post(context_.io, [error = std::current_exception()] { std::rethrow_exception(error); });
  }
}

bool Applier::attempt(const char* what, const std::function<void()>& step) {
  std::string failure;
  bool done = false;
  bool short_of_heap = false;
  try {
    step();
    done = true;
  } catch (const ShortOfHeap& shortage) {
    short_of_heap = true;
    if (!awaits_frees()) failure = fmt::format("cannot {}: {}", what, shortage.what());
  } catch (...) {
    failure = fmt::format("cannot {}: {}", what, current_failure());
  }
  call_ = nullptr;
  std::unique_lock lock(mutex_);
  trouble_.short_of_heap = short_of_heap;
  const bool is_news = std::exchange(trouble_.failure, failure) != failure;
  lock.unlock();
  if (is_news && !failure.empty() && !stop_.raised()) context_.log.warn("{}", failure);
  return done;
}

// The log counts nothing that waits only for the readers of a host that is behind. So that host stops when
// its heap is full, as it does at its cap.
bool Applier::awaits_frees() {
  const bool is_behind = grace_.held_for() != 0ns && grace_.passed() < reclaimable_.load();
  if (is_behind || shortage_.record != resume_.started) shortage_ = {resume_.started, now()};
  return now() - shortage_.since < kLongestWaitForFrees;
}

void Applier::retry_until_done(const char* what, const std::function<void()>& step) {
  std::uint64_t finished = resume_.finished;
  for (auto pause = kFirstRetryPause; !attempt(what, step) && stop_.sleep(pause);) {
    const bool advanced = std::exchange(finished, resume_.finished) != resume_.finished;
    pause = advanced ? kFirstRetryPause : std::min(2 * pause, kLongestRetryPause);
  }
}

void Applier::apply_now(const protocol::Delivery& batch) {
  const protocol::LogPoint& point = batch.point();
  // Only switch_to() begins a restore while batches wait.
  if (resume_.restoring != 0) restore_at_least(point.position, readers_within_log());
  if (point.batches > resume_.point().batches + 1)
    throw Error("the replica lacks the batches before this one");
  release(
      std::min(complete_.load(), std::max(resume_.point().position, protocol::Position{resume_.finished})));
  pass_what_precedes(point);
  context_.verdicts.keep_through(point.position);
  bool has_records = false;
  try {
    has_records = apply_records(batch);
  } catch (...) {
    pass_what_precedes(point);
    throw;
  }
  if (point.batches > resume_.point().batches) {
    resume_.feature_level = batch.batch()->feature_level;
    resume_.set_point(point);
  }
  if (point.batches == resume_.point().batches && point != resume_.point())
    throw Error("the replica was restored from a checkpoint of another history");
  emit(context_.options.events.applied, to_public(point.position));
  {
    const std::lock_guard lock(mutex_);
    marks_.applied = point.position;
    ++marks_.batches;
    holding_.point = resume_.point();
  }
  if (!context_.is_coordinator()) grace_.follow(followed_ = point.position, has_records, batch.expedited());
  announce();
  if (cache_ != nullptr) cache_->append(batch);
}

// A record may need the memory that those before it have retired, which is freed once all have passed them.
// They may be of its own batch, or have been applied by an earlier agent, whose grace periods ended with it.
void Applier::pass_what_precedes(const protocol::LogPoint& batch_end) {
  const protocol::Position finished =
      std::max(resume_.point().position, protocol::Position{resume_.finished});
  if (context_.is_coordinator() || resume_.restoring != 0 || finished <= followed_ ||
      finished >= batch_end.position)
    return;
  grace_.follow(followed_ = finished, true, false);
  announce();
}

void Applier::release_complete() { release(std::min(complete_.load(), resume_.point().position)); }

void Applier::release(protocol::Position through) {
  if (through <= marks_.freed) return;
  released_ = std::max(released_.load(), through.value);
  call_ = "release";
  replica_.release(to_public(through));
  emit(context_.options.events.freed, to_public(through));
  const std::lock_guard lock(mutex_);
  marks_.freed = through;
}

// Returns whether the batch has any record, even one that only waits for a grace period.
bool Applier::apply_records(const protocol::Delivery& batch, bool unconfirmed) {
  end_batch();  // The last try may have failed only at that call.
  const auto started = resume_.started.load();
  const auto finished = resume_.finished.load();
  const bool legacy = batch.format1();
  const auto time = batch.time();
  // The batch's own figures: what a Delivery adds from later batches differs between members.
  const Position reclaimed =
      to_public(std::max(batch.batch()->freed_through, batch.batch()->reclaimed_through));
  bool any = false;
  records_.clear();
  with_handler_.clear();
  batch.for_each_record([&](const protocol::LoggedRecord& record) {
    any = true;
    if (record.update.empty() || record.position.value <= finished) return;
    records_.push_back({.position = to_public(record.position),
                        .update = record.update,
                        .interrupted = record.position.value == started,
                        .legacy = legacy,
                        .unnamed_log = legacy && context_.log_is_unnamed,
                        .unconfirmed = unconfirmed,
                        .time = time,
                        .origin = record.member,
                        .reclaimed = reclaimed,
                        .feature_level = batch.batch()->feature_level});
    with_handler_.push_back(record.handler_kind != 0);
  });
  for (const protocol::Position ticket : batch.handled()) context_.verdicts.forget_handler(ticket);
  if (records_.empty()) return any;
  if (const auto& stage = batch.switches_to()) {
    switch_to(*stage, records_.front());
  } else {
    give_records([this](const Record& record) { return replica_.decide(record); });
  }
  return true;
}

void Applier::give_records(const std::function<Verdict(const Record&)>& decide) {
  call_ = "apply";
  for (std::size_t first = 0; first < records_.size(); first += kRecordsInRun) {
    const std::size_t end = std::min(first + kRecordsInRun, records_.size());
    replica_.begin_batch(std::span(records_).subspan(first, end - first));
    in_batch_ = true;
    try {
      for (std::size_t i = first; i < end; ++i) {
        const protocol::Position position{static_cast<std::uint64_t>(records_[i].position)};
        resume_.started.store(position.value, std::memory_order_release);
        // Keeps the replica's writes after that note, for a successor that finds this thread dead.
        std::atomic_signal_fence(std::memory_order_seq_cst);
        context_.verdicts.note(position, decide(records_[i]), with_handler_[i]);
        resume_.finished.store(position.value, std::memory_order_release);
      }
    } catch (...) {
      end_batch();  // A replica that stayed in its read section would hold the local grace period.
      throw;
    }
    end_batch();
  }
}

void Applier::end_batch() {
  if (!in_batch_) return;
  call_ = "apply";
  replica_.end_batch();
  in_batch_ = false;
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
