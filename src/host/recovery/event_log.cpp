#include "host/recovery/event_log.hpp"

#include <algorithm>
#include <utility>

#include "host/os/steps.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kMiscountGap = 250ms;
constexpr int kMiscountBurst = 3;
constexpr std::uint64_t kRead = ~std::uint64_t{0};  // no position

// A claim is the ring's lap, counted from 1, in its top bits, and a token below.
constexpr unsigned kLapShift = 56;

constexpr ActorId actor_of(std::uint64_t token) { return static_cast<ActorId>(token & kActorMask); }

}  // namespace

bool EventLog::logged(std::uint64_t token) const noexcept {
  return segment_.tracking.places[index_of(actor_of(token))].logged_crash.load() >= token;
}

void EventLog::log_crash(std::uint64_t token) noexcept {
  const std::span<EventRecord> records = segment_.tracking.crashes;
  for (;;) {
    const std::uint64_t position = header_.crashes.count.load();
    EventRecord& record = records[position % records.size()];
    const std::uint64_t lap = (position / records.size() + 1) << kLapShift;
    const std::uint64_t claim = record.claim.load();
    if (claim >> kLapShift == lap >> kLapShift) {
      complete(record, position, claim - lap);
    } else if (logged(token)) {
      return;
    } else if (header_.crashes.count.load() == position && swap_if(record.claim, claim, lap | token)) {
      step("death.claimed");
    }
  }
}

void EventLog::complete(EventRecord& record, std::uint64_t position, std::uint64_t token) noexcept {
  const std::uint64_t earlier = record.number.load();
  const Identity who = segment_.actors[index_of(actor_of(token))].identity.load();
  if (!logged(token)) {  // so the identity is still the dead one's
    if (earlier <= position) swap_if(record.number, earlier, 0);
    record.event.store({who, Cause::crash, 0});
    raise(record.number, position + 1);
    raise(segment_.tracking.places[index_of(actor_of(token))].logged_crash, token);
  }
  step("death.logged");
  swap_if(header_.crashes.count, position, position + 1);
}

void EventLog::log_miscount(ActorId self, Cause cause, unsigned depth, unsigned errors) noexcept {
  segment_.header->nesting_errors.fetch_add(errors, kRelaxed);
  Bucket& bucket =
      segment_.tracking.places[index_of(self)].miscount_buckets[cause == Cause::lost_exit ? 1 : 0];
  const Instant time = now();
  const Instant full = std::max(bucket.load(kRelaxed), time);
  if (full - time > (kMiscountBurst - 1) * kMiscountGap) return;
  bucket.store(full + kMiscountGap, kRelaxed);

  const std::span<EventRecord> records = segment_.tracking.miscounts;
  const std::uint64_t position = header_.miscounts.count.fetch_add(1);
  EventRecord& record = records[position % records.size()];
  record.number.store(0, kRelaxed);
  record.event.store({segment_.actors[index_of(self)].identity.load(), cause, depth});
  record.number.store(position + 1, kRelease);  // pairs with the first load in Reader::read()
}

std::uint64_t EventLog::Reader::read(const Visit& visit) {
  const std::uint64_t end = ring_.count.load();
  const std::uint64_t oldest = end - std::min<std::uint64_t>(end, records_.size());
  overwritten_ += oldest - std::min(next_, oldest);
  for (next_ = std::max(next_, oldest); next_ < end; ++next_) unwritten_.push_back(next_);
  const auto try_reading = [&](std::uint64_t position) {
    EventRecord& record = records_[position % records_.size()];
    const std::uint64_t number = record.number.load(kAcquire);
    const Event event = record.event.load();
    if (number != position + 1 || record.number.load(kAcquire) != number) return position < oldest;
    visit(event, record.logged, number);
    return true;
  };
  for (std::uint64_t& position : unwritten_) {
    if (position != kRead && try_reading(position)) position = kRead;
  }
  std::erase(unwritten_, kRead);
  read_until_ = next_;
  return std::exchange(overwritten_, 0);
}

}  // namespace gracetree::host
