#include "classifier/cluster/replica/tidier.hpp"

#include "classifier/threads.hpp"
#include "cluster/protocol/invariant.hpp"
#include "host/os/clock.hpp"
#include "host/os/service_thread.hpp"
#include "host/segment/attachment.hpp"

namespace gracetree::classifier {
namespace {

using namespace std::chrono_literals;

constexpr auto kShortestRest = 200ms;
constexpr auto kPauseForApplier = 50us;  // which may be waiting for the table
constexpr int kRestForWork = 10;
constexpr auto kLongestWaitForFrees = 500ms;

}  // namespace

bool has_slack(const Domain& domain) { return host::Attachment::of(domain).tracker.heap.has_slack(); }

Tidier::Tidier(Domain domain, Tables tables, bool is_compact, std::mutex& moving)
    : domain_(std::move(domain)),
      tracker_(host::Attachment::of(domain_).tracker),
      tables_(std::move(tables)),
      is_compact_(is_compact),
      moving_(moving) {
  tracker_.heap.allow_slack(true);
}

Tidier::~Tidier() {
  stop_.request_stop();
  if (thread_.joinable()) thread_.join();
}

// A heap with no slack must itself have the spans for what the cap lets in.
std::uint64_t Tidier::limit() const {
  const std::uint64_t heap = tracker_.heap.capacity();
  return tracker_.heap.has_slack() ? heap : heap - std::min(heap / 4, tracker_.segment.shape().retired_limit);
}

// Nothing bounds what waits only for the readers of a host that is behind, so that host gets no slack.
void Tidier::note_records(cluster::Position reclaimed) {
  reclaimed_ = reclaimed;
  tracker_.heap.allow_slack(is_compact_ || reclaimed <= cluster::Position{domain_.gate()});
}

void Tidier::note_release() {
  note_records(reclaimed_);
  if (due_.load(std::memory_order_relaxed) || tracker_.heap.frontier().bytes() <= limit()) return;
  if (is_compact_) {
    if (Clock::now() >= next_look_) look();
    return;
  }
  const std::lock_guard lock(mutex_);
  try {
    if (!thread_.joinable())
      thread_ = host::start_worker(housekeeping_cores(domain_), [this] { run(stop_.get_token()); });
  } catch (const std::system_error&) {
    return;  // The next release tries again.
  }
  due_ = true;
  wake_.notify_one();
}

void Tidier::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return due_.load(); })) {
    wake_.wait_until(lock, stop, next_look_, [] { return false; });
    if (stop.stop_requested()) return;
    due_ = false;
    lock.unlock();
    if (!look()) due_ = true;
    lock.lock();
  }
}

// The frees that were let run may empty enough spans.
bool Tidier::look() {
  const auto is_over = [this] { return host::Tidying::occupied_bytes(tracker_.heap) > limit(); };
  const auto work_before = host::thread_cpu_time();
  bool is_done = true;
  try {
    if (is_over() && (is_done = domain_.barrier(kLongestWaitForFrees) == Status::ok) && is_over())
      tidy(Aim::kFewestSpans);
  } catch (const protocol::BrokenInvariant&) {
    throw;
  } catch (const std::exception&) {
    is_done = false;  // Memory or processors were short.
  }
  const Clock::duration work(host::thread_cpu_time() - work_before);
  next_look_ = Clock::now() + std::max<Clock::duration>(kShortestRest, kRestForWork * work);
  return is_done;
}

// A run is made with the spans that the first pass has emptied. The last pass opens what that had to leave.
void Tidier::tidy(Aim aim) {
  const std::lock_guard alone(tidying_);
  if (!make_pass(Aim::kFewestSpans) || aim != Aim::kRun) return;
  make_pass(Aim::kRun);
  make_pass(Aim::kFewestSpans);
}

// Copies count toward the cap until the originals are freed, so each step waits for the last one's frees.
bool Tidier::make_pass(Aim aim) {
  const std::vector<TableId> ids = tables_.ids();
  Processor processor(domain_, "replica-tidier", Admission::exempt);
  std::vector<Structure> structures;
  for (const TableId id : ids) {
    const std::shared_ptr<RuleStore> store = tables_.store(id);
    const Guard section(processor);
    if (store) structures.push_back(store->structure());
  }
  std::erase_if(structures, [this](Structure structure) { return !tracker_.structures.alive(structure); });
  const host::Tidying plan(tracker_, structures, aim);
  for (const TableId id : ids) {
    Move move{plan, processor};
    while (!move.is_over && !stop_.stop_requested()) {
      {
        const std::lock_guard step(moving_);
        const std::shared_ptr<RuleStore> store = tables_.store(id);
        if (!store) break;
        store->move_some(move);
      }
      if (std::exchange(move.bytes, 0) != 0 && processor.synchronize(kLongestWaitForFrees) != Status::ok)
        return false;
      processor.collect();
      if (!move.is_over) host::sleep_for(kPauseForApplier);
    }
  }
  return true;
}

}  // namespace gracetree::classifier
