#include "host/free/sweeper.hpp"

#include "host/free/sweep.hpp"
#include "host/os/try_allocating.hpp"
#include "host/recovery/service.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kLookEvery = 2s;  // for empty spans
constexpr Duration kLease = 250ms;   // for which other processes' sweepers keep away
constexpr Duration kEmptyFor = 2s;   // before a span's memory is given back
// Empty spans that keep their memory, so that a writer's next burst takes no page faults: this many, and one
// for each kKeptShare that are in use.
constexpr std::size_t kKeptSpans = 8;
constexpr std::size_t kKeptShare = 32;
constexpr std::uint64_t kLowOnRoom = std::uint64_t{2} * kSpanBytes;  // in the file system; then none is kept
// Taking a span away interrupts every core that runs a reader, and costs a hypervisor more. So the sweeper
// rests after each one: for this long, which makes about 100 MB a second, or for so many times as long as it
// took.
constexpr Duration kShortestRest = 20ms;
constexpr int kRestPerWork = 50;

}  // namespace

Sweeper::Sweeper(Tracker& tracker)
    : tracker_(tracker),
      thread_(start_service("gracetree-sweep", tracker.segment.service_cores(), [this] { run(); })) {}

Sweeper::~Sweeper() {
  futex_signal(stopping_, kEveryone);
  futex_signal(call_, kEveryone);
  thread_.join();
}

void Sweeper::wake_if_needed(Instant time) {
  const Instant lease_ended = tracker_.segment.holdings.header->next_sweep.load(kRelaxed);
  if (time < lease_ended) return;
  bool needed = time >= lease_ended + kLookEvery;
  if (!needed) tracker_.structures.for_each_ended([&](Structure) { needed = true; });
  if (needed) futex_signal(call_, 1);
}

void Sweeper::run() {
  CpuMeter meter(tracker_.header);
  std::atomic<Instant>& next_sweep = tracker_.segment.holdings.header->next_sweep;
  Instant own_lease_ended{};
  bool called = false;
  for (std::uint32_t seen = call_; stopping_ == 0; seen = call_) {
    const Instant lease_ended = next_sweep.load(kRelaxed);
    const bool has_lease =
        lease_ended == own_lease_ended || now() >= lease_ended + (called ? 0s : kLookEvery);
    if (has_lease && renew_lease()) {
      sweep_structures(tracker_, [this] { return renew_lease(); });
      if (now() >= next_look_) try_allocating([this] { give_back_memory(); });
      meter.update();
      own_lease_ended = next_sweep.load(kRelaxed);
    }
    futex_wait(call_, seen, has_lease ? std::max(next_look_ - now(), 0ns) : kUnaidedLookEvery);
    called = call_ != seen;
  }
}

// Keeps other processes' sweepers asleep for a little longer. False if this one should stop.
bool Sweeper::renew_lease() {
  tracker_.segment.holdings.header->next_sweep.store(now() + kLease, kRelaxed);
  return stopping_ == 0;
}

void Sweeper::give_back_memory() {
  Heap& heap = tracker_.heap;
  const Instant time = now();
  next_look_ = time + kLookEvery;
  const SpanList spans = heap.spans();
  notes_.resize(spans.bound());
  std::vector<std::uint32_t> idle;
  std::size_t in_use = 0;
  for (const std::uint32_t span : spans) {
    SpanNote& note = notes_[span];
    const Format format = heap.format(span);
    const bool hollow = format.size_class() == kHollow;
    if (hollow || !heap.empty(span, format, note.last_in_use)) {
      note.empty_since.reset();
      in_use += hollow ? 0 : 1;
    } else if (time - note.empty_since.emplace(note.empty_since.value_or(time)) >= kEmptyFor) {
      idle.push_back(span);
    }
  }
  if (idle.empty()) return;
  const std::size_t kept = tracker_.segment.free_bytes() < kLowOnRoom ? 0 : kKeptSpans + in_use / kKeptShare;
  if (idle.size() <= kept) return;
  const std::optional<Place> place = tracker_.roster.join(Role::service, to_name("sweeper", "a name"));
  if (!place) return;
  // From the top, since allocators take the lowest first.
  for (; idle.size() > kept && now() < next_look_ && renew_lease(); idle.pop_back()) {
    const Instant begin = now();
    if (!heap.hollow(idle.back(), place->id, tracker_.roster.actor(place->id).drafts[0])) continue;
    futex_wait(stopping_, 0, std::clamp(kRestPerWork * (now() - begin), kShortestRest, kLease));
  }
  tracker_.roster.leave(*place);
}

}  // namespace gracetree::host
