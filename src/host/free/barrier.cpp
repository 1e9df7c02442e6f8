#include "host/free/barrier.hpp"

#include "host/free/sweep.hpp"
#include "host/os/exit_gate.hpp"
#include "host/os/try_allocating.hpp"
#include "host/read/sections.hpp"

namespace gracetree::host {
namespace {

// A claimed heap free has taken effect. The wait for its observer ends if the claimant stays paused.
constexpr Duration kObserverPatience = 1s;
// During exit(), handlers run only while a barrier waits, and their thread must have time to see one that
// polls.
constexpr Duration kShortestInExit = 20ms;

class Barrier {
 public:
  Barrier(Tracker& tracker, Duration limit) : tracker_(tracker), limit_(limit) {
    ++tracker_.segment.barriers();
    if (PinHeader* const pins = tracker_.pins.header()) {
      newest_ = tracker_.grace.ticket();
      pins->awaited.raise_to(*newest_);
      full_fence();  // pairs with a mover's, in Queues::announce(); see parking.cpp
    }
  }
  ~Barrier() { --tracker_.segment.barriers(); }
  Barrier(const Barrier&) = delete;
  Barrier& operator=(const Barrier&) = delete;

  template <class Done>
  bool wait_until(Done done) {
    for (bool first = true; !done(); first = false) {
      const Instant time = now();
      const Duration waited = time - begin_;
      if (waited >= limit_) return false;
      Sections::tend_in_wait(tracker_);
      if (first) tracker_.header.reaping.summon_now(time);
      tracker_.header.reaping.summon(time);
      back_off(waited, limit_ - waited);
    }
    return true;
  }

  bool sweep() {
    bool in_time = true;
    sweep_structures(tracker_, [&] { return in_time = now() - begin_ < limit_; });
    return in_time;
  }

  bool wait_for_queues() {
    std::vector<std::pair<const Queue*, std::uint64_t>> tails;
    for (const Queue& queue : tracker_.queues.in_use()) {
      const std::uint64_t tail = queue.tail.load();
      const auto has_passed = [&] { return is_done(queue, tail); };
      if (has_passed() || try_allocating([&] { tails.emplace_back(&queue, tail); })) continue;
      if (!wait_until(has_passed)) return false;  // the other tails are read later, which is only stricter
    }
    return wait_until([&] {
      while (!tails.empty() && is_done(*tails.back().first, tails.back().second)) tails.pop_back();
      return tails.empty();
    });
  }

  // An entry is passed only after it is claimed, and claimed only after its claimant has noted it.
  bool wait_for_claims() {
    bool in_time = true;
    for_each_in_bitmap(tracker_.segment.freers, [&](std::size_t index) {
      in_time = in_time && wait_for_claim(static_cast<ActorId>(index));
    });
    return in_time;
  }

 private:
  // A later free that is parked may wait for any time, and is not this barrier's business.
  bool is_done(const Queue& queue, std::uint64_t tail) const {
    for (std::uint64_t position = queue.head.load(); position < tail; ++position) {
      if (!newest_) return false;
      const std::optional<Entry> entry = Queues::peek(queue, position);
      if (entry && (!entry->target.parked() || *newest_ >= entry->ticket)) return false;
    }
    return true;
  }

  bool wait_for_claim(ActorId id) {
    const Actor& actor = tracker_.roster.actor(id);
    const std::uint64_t freeing = actor.freeing.load();
    if (freeing % 2 == 0) return true;
    const bool only_observed = actor.in_hand.load().free_kind() == Kind::heap;
    const Instant patience = now() + kObserverPatience;
    return wait_until([&] {
      return actor.freeing.load() != freeing || tracker_.roster.life(id).phase() == Life::Phase::vacant ||
             (only_observed && now() > patience && tracker_.roster.alive(id));
    });
  }

  Tracker& tracker_;
  Duration limit_;
  Instant begin_ = now();
  std::optional<Ticket> newest_;  // that an earlier free may have, in a domain that allows pins
};

}  // namespace

Status barrier(Tracker& tracker, Closures& closures, Duration limit) noexcept {
  Barrier waiter(tracker, exit_has_begun() ? std::max(limit, kShortestInExit) : limit);
  Closures::Accepted accepted = closures.accepted();
  const Closures::Demand demand(accepted);
  std::uint64_t redone = 0;
  do {  // again if a dead claimant's free, or a parked one, went into a queue meanwhile
    redone = tracker.header.redone_frees.load();
    if (!waiter.wait_for_queues() || !waiter.wait_for_claims()) return Status::timed_out;
  } while (redone != tracker.header.redone_frees.load());
  note_all_done();
  if (!waiter.sweep()) return Status::timed_out;
  return waiter.wait_until([&] { return closures.ran_all(accepted); }) ? Status::ok : Status::timed_out;
}

}  // namespace gracetree::host
