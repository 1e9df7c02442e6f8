#include "host/recovery/housekeeper.hpp"

#include <unistd.h>

#include <algorithm>
#include <future>

#include "host/free/adopter.hpp"
#include "host/free/freer.hpp"
#include "host/free/parking.hpp"
#include "host/os/exit_gate.hpp"
#include "host/os/try_allocating.hpp"
#include "host/read/sections.hpp"
#include "host/recovery/rescue.hpp"
#include "host/recovery/service.hpp"

namespace gracetree::host {
namespace {

constexpr Duration kFastestTick = 30us;
constexpr Duration kFastestSharedTick = 400us;  // on a core where each tick preempts a reader
constexpr Duration kBackstopTick = 1ms;         // while writers run most of their own frees
constexpr Duration kSlowestTick = 8ms;          // while they run all, or nothing moves
constexpr Duration kStalledTick = 100ms;        // once a few readers have held everything up for long
constexpr Duration kSpin = 10us;                // for a grace period that the housekeeper has just started
constexpr Duration kMeterEvery = 10ms;
constexpr Duration kLateNotStalled = 50ms;
constexpr unsigned kLateAtATime = 64;  // places; each may cost two system calls
// The roll of the places that have been used is called a part at a time, by whichever housekeeper comes
// first.
constexpr std::uint32_t kRollAtATime = 384;
constexpr Duration kWholeRoll = 500ms;
constexpr Duration kRollOverdue = 20ms;
constexpr unsigned kRollsToLookClosely = 16;
// A housekeeper keeps its place while it sleeps only if that is among the first so many service places.
constexpr unsigned kKeptPlaces = 768;
// Every handle's patrol sees the same undone work, and any housekeeper can do it. More than one is woken in
// case some belong to a process that is frozen or exiting.
constexpr int kWokenForWork = 4;
// Releasing a pin wakes nobody. Ticks review the parked frees for this long after the last one moved, for at
// most a tenth of their time. From then on only the roll call does.
constexpr Duration kReviewsLast = 1s;
constexpr int kRestPerReview = 10;

Futex& standby(Tracker& tracker) noexcept {
  return tracker.options.runs_frees ? tracker.header.reaping.standby() : tracker.header.tracking_call;
}

// Housekeepers share the futex. A channel wakes this process's, and few others.
std::uint32_t own_channel() noexcept { return 1U << getpid() % 31; }

bool frees_waiting(Tracker& tracker) noexcept {
  bool waiting = false;
  tracker.queues.for_each_pending(
      [&](const Queue& queue) { waiting = waiting || tracker.queues.open_front(queue); });
  return waiting;
}

}  // namespace

// The thread's own state.
class Housekeeper::Shift {
 public:
  explicit Shift(Housekeeper& owner)
      : owner_(owner),
        tracker_(owner.tracker_),
        job_(tracker_.header.reaping),
        meter_(tracker_.header),
        earlier_(tracker_.tree.completed()) {}

  ~Shift() { leave_place(); }
  Shift(const Shift&) = delete;
  Shift& operator=(const Shift&) = delete;

  // False if every place is taken. The work is then left to those that have them, or to a later try.
  bool take_place() {
    if (worker_) return true;
    const std::optional<Place> place =
        join_or_rescue(tracker_, Role::service, to_name("housekeeper", "a name"));
    if (!place) return false;
    tracker_.roster.actor(place->id).housekeeper_cpu.store(1ns, kRelaxed);
    worker_.emplace(tracker_, *place);
    return true;
  }

  void leave_borrowed_place() {
    if (worker_ && index_of(worker_->place.id) >= tracker_.segment.shape().processors + kKeptPlaces)
      leave_place();
  }

  void run() {
    for (std::uint32_t seen = standby(tracker_); !owner_.stopping_; seen = standby(tracker_)) {
      const Instant time = now();
      next_metering_ = time;
      Duration rest = patrol(time);
      JobLease::Token lease = 0;
      if (tracker_.options.runs_frees && may_free(ExitPass{}) && job_.take(lease, time) && take_place()) {
        serve(lease);
        continue;
      }
      if (job_.vacant() && frees_waiting(tracker_)) job_.summon(time);
      if (!tracker_.options.runs_frees && answer_call(seen, time)) rest = std::min(rest, kBackstopTick);
      // Perhaps no housekeeper ticks. Stall detectors' probes still end grace periods, and handlers need only
      // this call.
      if (!tracker_.options.runs_frees && frees_waiting(tracker_))
        futex_signal(tracker_.header.handler_call, kEveryone);
      leave_borrowed_place();
      futex_wait_until(standby(tracker_), seen, time + rest, own_channel());
    }
  }

 private:
  // What needs a place in the roster.
  struct Worker {
    Worker(Tracker& tracker, Place own) : place(own), freer(tracker, own.id), adopter(tracker, own) {}

    Place place;
    Freer freer;
    Adopter adopter;
  };

  struct Work {
    std::uint64_t appended = 0;  // since the last tick
    std::uint64_t freed = 0;
    bool waiting = false;  // a free or a grace period is not done
    bool late = false;     // a grace period from before the last tick is not, but may be soon
    bool handlers_due = false;
    bool more = false;  // due frees remain

    bool ran_many_frees() const { return 8 * freed > appended; }
  };

  // During exit(), frees that Options::on_free would see are left to other processes.
  bool may_free(const ExitPass& pass) const noexcept {
    if (!tracker_.options.on_free || tracker_.segment.may_run_handlers(pass)) return true;
    if (frees_waiting(tracker_)) explain_slow_exit();
    return false;
  }

  void leave_place() {
    if (!worker_) return;
    const Place place = worker_->place;
    worker_.reset();
    tracker_.roster.leave(place);
  }

  // Returns how long the thread may sleep. The one that called the last part of the roll wakes for the next.
  Duration patrol(Instant time) {
    touch(this, Access::rest);
    Instant due = tracker_.header.next_roll_call.load(kRelaxed);
    if (time >= due && take_place()) {
      std::uint32_t places = 0;
      for (const Word& word : tracker_.segment.tracking.used_places)
        places += std::popcount(word.load(kRelaxed));
      const std::uint32_t parts = (places + kRollAtATime - 1) / kRollAtATime;
      if (tracker_.header.next_roll_call.compare_exchange_strong(due, time + kWholeRoll / parts, kRelaxed)) {
        due = called_until_ = time + kWholeRoll / parts;
        const std::uint64_t call = tracker_.header.roll_calls.fetch_add(1, kRelaxed);
        call_roll(call % parts, call / parts % kRollsToLookClosely);
      }
    }
    if (worker_ && time >= next_metering_) {
      Actor& actor = tracker_.roster.actor(worker_->place.id);
      actor.housekeeper_cpu.store(meter_.update(), kRelaxed);
      actor.pending_callbacks.store(owner_.count_callbacks_(), kRelaxed);
      next_metering_ = time + kMeterEvery;
    }
    return due == called_until_ ? due - time : kUnaidedLookEvery;
  }

  // Also restores any pending mark that a stopped housekeeper left cleared.
  void call_roll(std::uint64_t part, std::uint64_t roll) {
    std::uint32_t counted = 0;
    for_each_in_bitmap(tracker_.segment.tracking.used_places, [&](std::size_t place) {
      if (counted++ / kRollAtATime != part) return;
      touch(&tracker_.segment.presences[place], Access::sample);
      worker_->adopter.adopt_if_dead(static_cast<ActorId>(place), place % kRollsToLookClosely == roll);
    });
    if (part != 0) return;
    for (const Queue& queue : tracker_.queues.in_use()) tracker_.queues.mark_if_pending(queue);
    if (tracker_.pins.header() == nullptr) return;
    tracker_.pins.tend();
    review_parked(tracker_, worker_->place.id);
  }

  // True if ticks should go on for the sake of parked frees.
  bool review(Instant time) {
    const PinHeader* const pins = tracker_.pins.header();
    if (pins == nullptr) return false;
    if (const std::uint64_t moves = pins->moves.load(); std::exchange(moves_, moves) != moves) {
      reviews_end_ = time + kReviewsLast;
      any_parked_ = true;
    }
    if (time >= next_review_) {
      const Instant begin = now();
      any_parked_ = review_parked(tracker_, worker_->place.id);
      next_review_ = begin + std::max(kBackstopTick, kRestPerReview * (now() - begin));
    }
    return any_parked_ && time < reviews_end_;
  }

  // Sees through the grace periods that were open at a writer's last call. True if it should look again soon.
  bool answer_call(std::uint32_t calls, Instant time) {
    if (std::exchange(calls_, calls) != calls) {
      earlier_ = tracker_.tree.started();
      moved_ = time;
    }
    if (time - moved_ >= kLateNotStalled || tracker_.tree.completed() >= earlier_ || !take_place())
      return false;
    while (mend(earlier_, time) && next_late_ != 0) continue;
    return tracker_.tree.completed() < earlier_;
  }

  Duration next_pause(Duration last, const Work& work, Instant time) const {
    if (work.ran_many_frees())
      return std::max(std::min(last, kBackstopTick) / 4,
                      tracker_.cores.displaces_reader() ? kFastestSharedTick : kFastestTick);
    const bool needed = work.freed > 0 || work.handlers_due || (work.late && work.appended > 0);
    if (needed) return std::min({2 * last, std::max(last / 2, kBackstopTick), kSlowestTick});
    const Duration stalled = work.appended == 0 && !many_late_ ? time - moved_ : 0ns;
    return std::min(2 * last, std::clamp(stalled / 12, kSlowestTick, kStalledTick));
  }

  void serve(JobLease::Token lease) {
    Duration pause = 4 * kFastestTick;
    while (!owner_.stopping_) {
      const std::uint32_t seen = job_.pause();
      const Instant time = now();
      patrol(time);
      Work work;
      if (const ExitPass pass; may_free(pass)) {
        work = tick(time);
      } else {
        break;
      }
      if (work.appended == 0 && work.freed == 0 && !work.waiting && pause >= kBackstopTick &&
          time >= tracker_.segment.tracking.header->polled_until.load(kRelaxed))
        break;
      if (work.ran_many_frees()) tracker_.cores.make_room(time);
      pause = next_pause(pause, work, time);
      if (!job_.renew(lease, now() + pause)) return;
      step("housekeeper.ticked");
      if (!work.more) futex_wait(job_.pause(), seen, pause);
    }
    job_.resign(lease);
    if (frees_waiting(tracker_)) job_.summon(now());
  }

  Work tick(Instant time) {
    Work work;
    const bool reviewing = review(time);
    Ticket completed = tracker_.grace.advance(waiter_, time);
    if (completed < earlier_ && mend(completed.next(), time)) {
      completed = tracker_.tree.completed();
      work.more = true;
    }
    work.waiting = completed < earlier_;
    if (!work.waiting || std::exchange(completed_, completed) != completed) moved_ = time;
    work.late = work.waiting && time - moved_ < kLateNotStalled;
    const Ticket started = earlier_ = tracker_.tree.started();
    if (survey(started, work)) {
      if (tracker_.tree.start(started.next())) waiter_.started(time);
      do {
        completed = tracker_.grace.advance(waiter_, now());
      } while (completed < started.next() && now() - time < kSpin);
    }
    tracker_.queues.for_each_pending([&](Queue& queue) {
      for (std::size_t batch = 0; batch < kQueueEntries / Freer::kBatch; ++batch) {
        const std::size_t passed = worker_->freer.drain(queue, completed);
        work.freed += passed;
        if (passed < Freer::kBatch) break;
      }
      const std::optional<Entry> front = tracker_.queues.open_front(queue);
      if (!front) return;
      work.waiting = true;
      if (worker_->freer.due(*front, completed) && !worker_->freer.stuck())
        (front->free_kind() == Kind::heap ? work.more : work.handlers_due) = true;
    });
    if (work.handlers_due) futex_signal(tracker_.header.handler_call, kEveryone);
    work.waiting = work.waiting || reviewing;
    return work;
  }

  // Evicts, finishes climbs and adopts the dead, for a part of the tree. True if it has moved anything.
  bool mend(Ticket open, Instant time) {
    tracker_.tree.pass_down(earlier_);
    bool adopted = false;
    Descent descent{.ticket = open, .budget = kLateAtATime, .from = next_late_};
    const auto on_late = [&](const LateReader& late) {
      if (!worker_->adopter.adopt_if_dead(late.id, true)) return tracker_.grace.hurry(late, time);
      adopted = true;
    };
    descent.on_late = std::cref(on_late);  // which allocates nothing
    descent.run(tracker_.tree);
    many_late_ = next_late_ != 0 || descent.from != 0;
    next_late_ = descent.from;
    return adopted || descent.changed;
  }

  // Counts new entries and unmarks quiet queues. True if some entry's grace period has not started.
  bool survey(Ticket started, Work& work) {
    bool unstarted = false;
    tracker_.queues.for_each_pending([&](Queue& queue) {
      const std::size_t index = tracker_.queues.index_of_queue(queue);
      const bool noted = index < tails_.size() || try_allocating([&] { tails_.resize(index + 1); });
      const std::uint64_t earlier = noted ? tails_[index] : queue.head.load();
      const std::uint64_t tail = queue.tail.load();
      const std::uint64_t appended = tail - earlier;
      if (noted) tails_[index] = tail;
      if (appended == 0) tracker_.queues.unmark_if_empty(queue);
      const std::optional<Entry> newest = Queues::peek(queue, tail - 1);
      const std::optional<Entry> front = Queues::front(queue);
      if (front && !tracker_.queues.gate_open(*front)) return;
      work.appended += std::min<std::uint64_t>(appended, kQueueEntries);
      unstarted = unstarted || (newest && started < newest->ticket);
    });
    return unstarted;
  }

  Housekeeper& owner_;
  Tracker& tracker_;
  JobLease& job_;
  std::optional<Worker> worker_;  // empty while the thread has no place
  CpuMeter meter_;
  Ticket earlier_;                    // the newest grace period at the last tick
  std::vector<std::uint64_t> tails_;  // of each queue, at the last tick
  Ticket completed_;
  Instant moved_{};  // when grace periods were last seen to move
  Waiter waiter_;
  std::uint32_t next_late_ = 0;  // the place where the search for the dead goes on
  bool many_late_ = false;       // so that search takes several ticks
  std::uint32_t calls_ = 0;      // Header::tracking_call, as last answered
  Instant called_until_{};
  Instant next_metering_{};
  std::uint64_t moves_ = 0;  // PinHeader::moves, at the last tick
  Instant next_review_{};
  Instant reviews_end_{};
  bool any_parked_ = false;
};

Housekeeper::Housekeeper(Tracker& tracker, std::function<std::uint64_t()> count_callbacks)
    : tracker_(tracker), count_callbacks_(std::move(count_callbacks)) {
  const auto joined = std::make_shared<std::promise<void>>();
  const std::future<void> result = joined->get_future();
  thread_ = start_service("gracetree-keep", tracker.segment.service_cores(), [this, joined] {
    Shift shift(*this);
    shift.take_place();
    shift.leave_borrowed_place();
    joined->set_value();
    Sections::begin_running_frees(tracker_);
    shift.run();
  });
  result.wait();
}

void Housekeeper::wake(Tracker& tracker) noexcept { futex_wake(standby(tracker), own_channel()); }

void Housekeeper::wake_if_needed(Tracker& tracker, Instant time) noexcept {
  const JobLease& job = tracker.header.reaping;
  const bool unattended = job.vacant() || job.wanted(time);
  if (time >= tracker.header.next_roll_call.load(kRelaxed) + kRollOverdue ||
      (tracker.options.runs_frees && job.wanted(time)) || (unattended && frees_waiting(tracker)))
    futex_wake(standby(tracker), own_channel(), kWokenForWork);
}

Housekeeper::~Housekeeper() {
  stopping_ = true;
  futex_signal(standby(tracker_), kEveryone);
  futex_signal(tracker_.header.reaping.pause(), kEveryone);
  thread_.join();
}

}  // namespace gracetree::host
