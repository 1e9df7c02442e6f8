#include "host/read/core_sharing.hpp"

#include <pthread.h>

#include <algorithm>
#include <limits>
#include <tuple>

#include "host/os/core_set.hpp"
#include "host/read/exemption.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kLookEvery = 100us;
constexpr std::int64_t kLongestStride = 4096;
constexpr Duration kCheckPolicyEvery = 100ms;

// A switch of threads empties the caches, so turns are as long as a round allows.
constexpr Duration kRound = Timetable::kRound;
constexpr Duration kLongestTurn = Timetable::kLongestTurn;
// The kernel holds a preempted thread back until each of its rivals has run for as long as it has.
constexpr Duration kContendedTurn = 500us;
constexpr Duration kSlice = 100ms;
constexpr Duration kFreeRun = 300us;     // a thread that is busy for less than this at a time books no turn
constexpr Duration kBriefIdle = 200us;   // after a shorter idle spell the thread has probably kept the core
constexpr Duration kCrowdLasts = 100ms;  // after two readers have booked in a row
constexpr int kCoresTried = 4;           // by a thread that may run on several

constexpr Duration kLongGap = 500us;          // between two looks, beyond what the sections should take
constexpr Duration kContentionWindow = 60ms;  // three preemptions in this time show a rival for the core
constexpr Duration kLongestWaitForTick = 30us;

// All of a process's readers block their signals for the same tick, under one lock of the kernel's.
constexpr Duration kTimeToBlockSignals = 12us;

constexpr Duration kHurryLasts = 3ms;
constexpr Duration kNap = 30us;
constexpr Duration kOfferEvery = 200us;
constexpr Duration kWaitAmongFew = 4ms;  // for a turn on a contended core

// The thread's own policy, while it has the long slice in its place.
thread_local std::optional<Policy> own_policy;

thread_local bool pauses_block_signals = false;

Duration time_to_pause() noexcept { return pauses_block_signals ? kTimeToBlockSignals : 0ns; }

void restore_policy() noexcept {
  if (const std::optional<Policy> earlier = std::exchange(own_policy, {})) drop_long_slice(*earlier);
}

// The processors that a child inherits are not its own.
void forget_inherited() noexcept {
  busy_in_thread = 0;
  restore_policy();
}

[[gnu::constructor]] void watch_forks() noexcept { guard_busy_count_against_fork(); }

// The core, of a few, where a turn comes soonest. A core whose reader takes no turns counts as one turn away.
// A thread that moves must wait for its new core before it can sleep, so it leaves a contended core only for
// a queue of half the length.
unsigned choose_core(const Cores& cores, const CoreSet& allowed, unsigned here, Instant time) {
  const auto turn_at = [&](unsigned core) {
    const CoreRecord& record = cores[cores.rank_of(core)];
    const bool occupied = record.runner.load(kRelaxed) != 0;
    return std::max(record.timetable.free_at(time, record.contention),
                    time + (occupied ? kLongestTurn : 0ns));
  };
  unsigned best = here;
  const Duration half = (turn_at(here) - time) / 2;
  const bool contended = cores[cores.rank_of(here)].contention.at(time);
  Instant soonest = turn_at(here) - (contended ? half : std::min(2 * kLongestTurn, half));
  auto choice = static_cast<std::uint64_t>(time.time_since_epoch().count());
  for (int tries = 0; tries < kCoresTried; ++tries) {
    choice = choice * 6364136223846793005 + 1;
    const unsigned core = allowed.nth(static_cast<unsigned>(choice >> 33) % allowed.count());
    if (const Instant at = turn_at(core); at < soonest) std::tie(best, soonest) = std::pair{core, at};
  }
  return best;
}

}  // namespace

void guard_busy_count_against_fork() noexcept {
  static constinit pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] { pthread_atfork(nullptr, nullptr, forget_inherited); });
}

void block_signals_in_pauses() noexcept { pauses_block_signals = true; }
bool CoreSharing::blocks_signals() noexcept { return pauses_block_signals; }

CoreSharing::CoreSharing(Tracker& tracker, ActorId id, std::int64_t& countdown, bool lent)
    : tracker_(tracker),
      countdown_(countdown),
      // Readers whose cores share a record would take each other for rivals.
      policy_(tracker.segment.holdings.header->cores_share_records ? Sharing::never_yield
                                                                   : tracker.options.sharing),
      id_(id),
      busy_count_(lent ? nullptr : &busy_in_thread) {}

// A thread that idles between bursts of work keeps its turn. If it then sleeps, the next reader's timer
// fires.
void CoreSharing::leave_core() noexcept {
  withdraw();
  if (timetable_ != nullptr && !idles_briefly_) give_up_turn(now());
}

void CoreSharing::reset() noexcept {
  idles_briefly_ = false;
  depart();
  restore_policy();
}

bool CoreSharing::heed(const CoreRecord& core) noexcept {
  hurry_seen_ = core.hurried.load(kRelaxed);
  return policy_ != Sharing::never_yield && core.late.load(kRelaxed) != index_of(id_) &&
         busy_in_thread <= 1 && now() - hurry_seen_ < kHurryLasts;
}

void CoreSharing::step_aside() noexcept {
  const Instant begin = now();
  sched_yield();
  yielded_ += now() - begin;
}

void CoreSharing::check_policy(unsigned core, Instant time) noexcept {
  if (time < next_policy_check_) return;
  next_policy_check_ = time + kCheckPolicyEvery;
  real_time_ = is_real_time();
  if (real_time_) tracker_.shelter.mark(core, time);
}

bool CoreSharing::look(unsigned core) noexcept {
  const Instant time = now();
  check_policy(core, time);
  // A thread with several busy processors is always in a section, so it can never pause.
  if (policy_ == Sharing::never_yield || busy_in_thread > 1) {
    if (core_ != nullptr) withdraw();
    countdown_ = policy_ == Sharing::never_yield && !real_time_ ? std::numeric_limits<std::int64_t>::max()
                                                                : kLongestStride;
    stride_ = 0;
    return false;
  }
  if (core_ == nullptr) core_ = &tracker_.cores[core];
  time_sections(time);
  show_on(tracker_.cores[core]);
  if (const std::optional<Pause> pause = choose_pause(core)) {
    pause_ = *pause;
    return true;
  }
  if (own_policy && !crowded() && timetable_ == nullptr) restore_policy();
  count_down();
  return false;
}

// Finding another's mark, which that reader would have withdrawn on leaving, is the sign of a shared core. A
// mark that is merely stale costs one booking in an empty timetable, and so no wait.
void CoreSharing::show_on(CoreRecord& core) noexcept {
  if (core_ != &core) withdraw();
  core_ = &core;
  const std::uint32_t found = core.runner.load(kRelaxed);
  if (found == index_of(id_) + 1) return;
  core.runner.store(index_of(id_) + 1, kRelaxed);
  met_rival_ = met_rival_ || found != 0;
}

void CoreSharing::withdraw() noexcept {
  if (core_->runner.load(kRelaxed) == index_of(id_) + 1) core_->runner.store(0, kRelaxed);
}

void CoreSharing::time_sections(Instant time) noexcept {
  const Duration gap = time - std::exchange(last_look_, time);
  if (stride_ > 0) {
    if (gap > stride_ * section_ + kLongGap) note_preemption(time);
    section_ = std::max(gap / stride_, Duration{1});
    spell_ = spell_.value_or(0ns) + gap;
  } else if (stride_ == 0) {
    idles_briefly_ = gap < kBriefIdle;
    if (idles_briefly_) return;
    habit_.excuse_idle_spell();
    running_since_ = time;
    reads_briefly_ = std::exchange(spell_, 0ns).value_or(kFreeRun) < kFreeRun;
    met_rival_ = false;
  }
}

// A long gap may also be a long section, or the hypervisor's doing. The kernel's count tells.
void CoreSharing::note_preemption(Instant time) noexcept {
  const long count = preemptions();
  if (std::exchange(preemptions_, count) == count) return;
  if (time - preempted_[1] < kContentionWindow || contended()) core_->contention.confirm(time);
  preempted_ = {time, preempted_[0]};
}

bool CoreSharing::turn_is_due() noexcept {
  if (timetable_ == nullptr) {
    // A newcomer among readers that take turns has probably preempted one, so it makes way at once.
    return (crowded() && !reads_briefly_) ||
           ((met_rival_ || crowded()) && last_look_ - running_since_ >= kFreeRun);
  }
  timetable_->attend(last_look_);
  // A reader that woke late still runs for a slot, and the timetable catches up over the next turns.
  // One that was woken early, by readers that went idle, runs longer than usual, and the clock catches up.
  const Duration longest = contended() ? kContendedTurn : 2 * kLongestTurn;
  return last_look_ >= std::clamp(timetable_->start_of(turn_.end), running_since_ + Timetable::kSlot * 3 / 4,
                                  running_since_ + longest);
}

bool CoreSharing::takes_turns() noexcept {
  if (!habit_.blocks(last_look_)) habit_.judge(sleeps(), last_look_);
  return !habit_.blocks(last_look_);
}

void CoreSharing::give_up_turn(Instant time) noexcept {
  if (timetable_ != nullptr) std::exchange(timetable_, nullptr)->leave(turn_.end, time);
}

std::optional<CoreSharing::Pause> CoreSharing::choose_pause(unsigned core) noexcept {
  if (turn_is_due()) {
    if (takes_turns()) return Pause::turn;
    give_up_turn(last_look_);
    restore_policy();
  }
  if (contended()) {
    if (last_look_ > tick_) tick_ = ticks_.after(last_look_);
    if (tick_ - last_look_ - time_to_pause() <
        std::min(Ticks::kEarliest + section_ * 3 / 2, kLongestWaitForTick))
      return Pause::tick;
  }
  if (hurried(core) && (crowded() || contended())) return Pause::nap;
  // The kernel charges a yield as a whole slice, which among many rivals is a wait of seconds. A few readers
  // that never yielded would each take as much of the core as their writer gets.
  const bool may_yield = !contended() || last_wait_ < kWaitAmongFew;
  if (wanted() && may_yield && last_look_ - last_offer_ >= kOfferEvery) return Pause::offer;
  return std::nullopt;
}

// Goes halfway to a tick each time, since sections vary in length.
void CoreSharing::count_down() noexcept {
  Duration span = kLookEvery;
  if (contended()) span = std::min(span, (tick_ - Ticks::kEarliest - time_to_pause() - last_look_) / 2);
  countdown_ = stride_ = std::clamp<std::int64_t>(span / section_, 1, kLongestStride);
}

// A turn that is over is handed on all the same, or the others would sleep for as long as that section lasts.
void CoreSharing::skip_pause() noexcept {
  if (pause_ == Pause::turn) give_up_turn(last_look_);
  last_offer_ = last_look_;
  countdown_ = stride_ = std::clamp<std::int64_t>(kLookEvery / section_, 1, kLongestStride);
}

void CoreSharing::pause() noexcept {
  const int error = errno;
  const Instant begin = last_look_;
  switch (pause_) {
    case Pause::turn:
      if (keep_turn()) break;
      await_turn();
      running_since_ = now();
      last_wait_ = running_since_ - begin;
      break;
    case Pause::tick:
      if (ticks_.sit_out(tick_, last_look_) > kLongGap) core_->contention.confirm(last_look_);
      break;
    case Pause::nap:
      nap(kNap);
      break;
    case Pause::offer:
      sched_yield();
      break;
  }
  last_offer_ = last_look_ = now();
  const bool slept = pause_ == Pause::turn || pause_ == Pause::nap;
  if (slept && !habit_.blocks(last_look_)) habit_.excuse(sleeps());
  yielded_ += last_look_ - begin;
  countdown_ = 0;
  stride_ = -1;  // the next look follows neither timed sections nor an idle spell
  errno = error;
}

// At the end of a turn: wakes the next reader. True if this one may go on, because there is none.
bool CoreSharing::keep_turn() noexcept {
  if (timetable_ == nullptr) return false;
  const Timetable::Answer answer = timetable_->wake(turn_.end, last_look_);
  if (answer == Timetable::Answer::unbooked) {
    timetable_ = nullptr;
    met_rival_ = false;
    if (!crowded()) return true;
    // Readers that have yet to run have not booked. Only the kernel knows of them.
    nap(kNap);
    last_look_ = now();
    return false;
  }
  const bool vacant = answer == Timetable::Answer::vacant;
  turn_.end += vacant ? 1 : 0;
  return vacant;
}

void CoreSharing::await_turn() noexcept {
  // The kernel neither spreads sleepers nor wakes them where they slept, so a thread is held to the core of
  // its turn.
  const std::optional<CoreSet> allowed = CoreSet::own();
  const auto here = static_cast<unsigned>(sched_getcpu());
  const bool roams = allowed && allowed->count() > 1;
  const unsigned core = roams ? choose_core(tracker_.cores, *allowed, here, last_look_) : here;
  CoreRecord& record = tracker_.cores[tracker_.cores.rank_of(core)];
  Timetable& timetable = record.timetable;

  if (record.booker.exchange(index_of(id_), kRelaxed) != index_of(id_) && timetable.attended(last_look_))
    record.crowded_until.store(
        last_look_ + (record.contention.at(last_look_) ? Contention::kLongest : kCrowdLasts), kRelaxed);
  // A newcomer does not know how many share the core, so it takes the shortest turn.
  const std::uint64_t round = last_timetable_ != nullptr ? last_timetable_->bookings() - turn_.number : 0;
  const Duration length =
      round == 0 ? Timetable::kSlot : std::min(kRound / static_cast<std::int64_t>(round), kLongestTurn);
  turn_ = timetable.book(static_cast<std::uint64_t>(std::max<std::int64_t>(length / Timetable::kSlot, 1)),
                         last_look_);
  turn_.last_wait = last_wait_;
  last_timetable_ = timetable_ = &timetable;
  met_rival_ = false;
  const bool waits = !timetable.is_woken(turn_.first);
  if (!waits && core == here) return timetable.await(turn_, record.contention);

  withdraw();
  // A batch thread does not preempt the reader that wakes it, or one that it finds in a section.
  if (waits && !own_policy && policy_ == Sharing::yield_long_slice) own_policy = request_long_slice(kSlice);
  const bool held = roams && CoreSet::of(core).make_own();
  timetable.await(turn_, record.contention);
  // Linux 6.1 prefers each fresh sleeper to a preempted reader, for up to a round, unless the core is left
  // free.
  if (record.runner.load(kRelaxed) != 0) nap(kNap);
  if (held && CoreSet::own() == CoreSet::of(core))
    allowed->make_own();  // unless an operator has moved it since
}

}  // namespace gracetree::host
