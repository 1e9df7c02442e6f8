#include "classifier/write/turn.hpp"

#include <ctime>

#include "host/os/cancellation.hpp"

namespace gracetree::classifier {
namespace {

using Clock = std::chrono::steady_clock;

// Of paused_after.
constexpr unsigned kMostDoublings = 12;
constexpr unsigned kDoublingsForSlowHolder = 7;
// A writer that loses so many turns in a row is taken to share its core. It could lose every later one too.
constexpr unsigned kLossesOfSlowHolder = 2;

constexpr Clock::duration kSpinTime = std::chrono::microseconds(20);
constexpr Clock::duration kLongestSleep = std::chrono::milliseconds(1);
// A replacement that keeps finding turns under way queues for its own: it could miss every gap.
constexpr unsigned kMostSpinsForLanes = 200;

// A signal may end the sleep early. It goes through the C library, where a test simulates time.
void sleep_for(Clock::duration length) {
  const timespec time{0, std::chrono::nanoseconds(length).count()};
  const host::CancellationHeld held;
  if (length > Clock::duration::zero()) nanosleep(&time, nullptr);
}

// A lock is held for a few microseconds unless its holder has lost its core.
Clock::duration back_off(Clock::duration stalled) {
  return stalled <= kSpinTime ? Clock::duration::zero() : std::min(stalled / 4, kLongestSleep);
}

// One writer's wait for the turn: spins, each but the first booked in the table's queue.
class Wait {
 public:
  explicit Wait(TurnQueue& queue) : queue_(queue) {}

  // Notes how far the holder has come. Only time between two looks counts against it, since this writer may
  // be the paused one.
  void see(std::uint64_t progress) {
    now_ = host::now();
    if (spin_began_ == host::Instant{}) spin_began_ = moved_ = now_;
    if (progress != progress_) moved_ = now_;
    progress_ = progress;
    stalled_ = std::max(std::exchange(before_look_, now_) - moved_, Clock::duration::zero());
  }
  Clock::duration stalled() const { return stalled_; }
  bool starved() const { return busy_spins_ >= kMostSpinsForLanes; }

  // Zero if this writer is to pass the holder now.
  Clock::duration time_to_pass(Clock::duration limit) {
    if (stalled_ < std::min(limit, kSpinTime / 2)) return limit - stalled_;
    return queue_.time_to_pass(progress_, moved_, moved_ + stalled_, limit);
  }

  // Sleeps if the spin is over: for at most `most`, unless the queue is longer.
  void pause(Clock::duration most) {
    if (stalled_ <= kSpinTime && now_ - spin_began_ <= kSpinTime) return;
    busy_spins_ += stalled_ <= kSpinTime ? 1 : 0;
    sleep_for(std::max(queue_.book_look(host::now()), std::min(back_off(stalled_), most)));
    spin_began_ = before_look_ = host::now();
  }

 private:
  TurnQueue& queue_;
  std::uint64_t progress_ = 0;
  host::Instant spin_began_;
  host::Instant before_look_;  // a time before the next look
  host::Instant now_;          // one after the last look
  host::Instant moved_;        // one after the first look that found `progress_`
  Clock::duration stalled_{};
  unsigned busy_spins_ = 0;  // in which holders moved
};

// What a dead holder left is found through TableHeader::closed, which a copied segment keeps too.
TableLocks::Mutex* try_lock(TableLocks::Mutex& mutex, const Processor& holder) {
  return mutex.try_lock(holder) ? &mutex : nullptr;
}

// Null if the heap has no room for it.
SpareDesk* spare_desk(const Domain& domain, unsigned number) noexcept {
  try {
    const std::string name = "classifier.desk." + std::to_string(number);
    return reinterpret_cast<SpareDesk*>(domain.region(name, sizeof(SpareDesk)).data());
  } catch (const std::exception&) {
    return nullptr;
  }
}

}  // namespace

Held::Held(TableLocks::Mutex& mutex, const Processor& holder, Clock::duration patience) noexcept
    : mutex_(try_lock(mutex, holder)) {
  if (mutex_ != nullptr || patience == Clock::duration::zero()) [[likely]]
    return;
  const Clock::time_point since = Clock::now();
  for (Clock::duration waited{}; waited < patience && (mutex_ = try_lock(mutex, holder)) == nullptr;
       waited = Clock::now() - since)
    sleep_for(back_off(waited));
}

Held::~Held() {
  if (mutex_ != nullptr) mutex_->unlock();
}

// The desk's flags are only a hint here, so their load needs no order: sit_at(), take() and
// Writer::commit_beside_others() all look again.
Turn::Turn(const Table& table, const Processor& processor, Grip grip, Clock::duration patience,
           unsigned turns_lost, Need need) noexcept
    : processor_(processor), header_(TableAccess::header(table)), locks_(TableAccess::locks(table)) {
  const std::uint32_t flags = Desk::kHeld | (grip == Grip::kFirm ? Desk::kFirm : 0) |
                              (turns_lost >= kLossesOfSlowHolder ? Desk::kSlow : 0);
  // However many turns it has lost, a writer tries to pass before its patience ends.
  const Clock::duration reluctance =
      std::min(paused_after * (1 << std::min(turns_lost, kMostDoublings)), patience / 2);
  for (Wait wait(header_.turn_queue);;) {
    const Phase phase = header_.load_phase();
    const Desk& holder = header_.desk_at(phase.desk());
    const std::uint32_t closed = holder.closed.load(std::memory_order_relaxed);
    bool sits = true;
    if (need == Need::kTurnOrOpenLanes && !wait.starved()) {
      const bool free = (closed & Desk::kHeld) == 0 && header_.load_phase() == phase;
      found_lanes_open_ = free && closed == 0 && !phase.mixed() && phase.desk() == phase.source();
      if (found_lanes_open_) return;
      sits = free || wait.stalled() > kSpinTime;  // only the mutex tells that its holder is dead
    }
    if (sits && sit_at(phase.desk(), flags) && inherit(patience)) [[likely]]
      return;
    leave();

    wait.see(mix(header_.load_phase().bits()) + holder.beats.load(std::memory_order_relaxed));
    const unsigned least = (closed & Desk::kSlow) != 0 ? kDoublingsForSlowHolder : 0;
    const Clock::duration left = (closed & Desk::kFirm) != 0
                                     ? kLongestSleep
                                     : wait.time_to_pass(std::max(paused_after * (1 << least), reluctance));
    if (left == Clock::duration::zero() && take(phase, flags) && inherit(patience)) return;
    leave();
    if (wait.stalled() >= patience) return;
    wait.pause(left);
  }
}

bool Turn::lock(unsigned place) {
  seat_ = header_.tail().seats[number_ = place].load();
  return static_cast<bool>(held_.emplace(furniture_in(place, seat_).mutex, processor_));
}

// False unless that is the desk with the turn, and is free.
bool Turn::sit_at(unsigned desk, std::uint32_t flags) {
  if (!lock(desk) || !is_named_by(header_.load_phase())) return false;
  desk_ = furniture_in(desk, seat_).desk;
  const std::uint32_t found = desk_->closed.load(std::memory_order_relaxed);
  // Sequentially consistent, as are the loads after it. It pairs with Writer::commit_beside_others(), which
  // fills its lane and then reads this word, and with inherit(), which reads this word after the phase has
  // changed hands.
  desk_->closed.store((found & ~Desk::kFirm) | flags | ((found & Desk::kHeld) != 0 ? Desk::kInterrupted : 0));
  return kept();
}

bool Turn::take(Phase phase, std::uint32_t flags) {
  if (header_.desks_left_out != 0) return false;
  if ((header_.desk_at(phase.desk()).closed.load() & Desk::kFirm) != 0) return false;
  bool locked = false;
  for (unsigned place = 0; place < kDesks && !locked; ++place)
    locked = place != phase.desk() && place != phase.source() && lock(place);
  // While this writer has the mutex, the desk can neither come into use nor go to another place.
  if (!(locked || bring_spare(phase)) || header_.load_phase() != phase || !is_seated()) return false;
  desk_ = furniture_in(number_, seat_).desk;
  desk_->closed.store(flags);
  std::uint64_t expected = phase.bits();
  return header_.phase.compare_exchange_strong(expected, phase.taken_by(number_).bits());
}

// Locks a spare desk that stands in no place, and puts it in one whose lane has nothing left to be seen to.
bool Turn::bring_spare(Phase phase) {
  const auto is_idle = [&](unsigned place) {
    seat_ = header_.tail().seats[place].load();
    const Lane& lane = furniture_in(place, seat_).lane;
    return place != phase.desk() && place != phase.source() &&
           (lane.block.load() == 0 || lane.epoch.load() < phase.epoch());
  };
  for (number_ = 0; !is_idle(number_);) {
    if (++number_ == kDesks) return false;
  }
  for (unsigned next = 0; header_.load_phase() == phase; ++next) {
    SpareDesk* const spare = spare_desk(processor_.domain(), next);
    if (spare == nullptr) break;
    const auto stands = [&] {
      return std::ranges::any_of(header_.tail().seats,
                                 [&](Seat seat) { return header_.spare_in(seat) == spare; });
    };
    if (stands() || !held_.emplace(spare->mutex, processor_) || stands()) continue;
    const auto distance = reinterpret_cast<std::byte*>(&header_) - reinterpret_cast<std::byte*>(spare);
    Seat before = std::exchange(seat_, seat_.occupied_by(static_cast<std::uint64_t>(distance)));
    return header_.tail().seats[number_].compare_exchange_strong(before, seat_);
  }
  return false;
}

// Ends a handover, if one is under way. The writer at the source has lost its turn, and can alter there only
// what recovery does not depend on: the spare totals, later entries of the journal, and a count that the
// phase decides.
bool Turn::inherit(Clock::duration patience) {
  const Phase phase = header_.load_phase();
  if (!is_named_by(phase)) return false;
  if (phase.source() == number_) [[likely]]
    return true;
  Seat seat = header_.tail().seats[number_].load();
  if (seat.distance() != seat_.distance() ||
      !header_.tail().seats[number_].compare_exchange_strong(seat, seat.confirmed()))
    return false;
  const Furniture before = furniture_at(phase.source());
  const Desk& source = *before.desk;
  if ((source.closed.load() & Desk::kFirm) != 0 && !Held(before.mutex, processor_, patience)) return false;
  const Journal& from = source.journal;
  Journal& to = desk_->journal;
  if ((to.kind = from.kind.load()) != Journal::Kind::kNone) {
    to.totals = from.totals.load();
    to.swap.store(from.swap.load());
    to.epoch.store(from.epoch.load());
    to.retirement.store(from.retirement.load());
    to.overflowed = from.overflowed.load();
    for (std::uint32_t i = 0, count = to.touched = from.touched.load(); i < count; ++i)
      to.touches[i].store(from.touches[i].load());
  }
  desk_->totals_in_use = source.totals_in_use.load();
  for (std::size_t copy = 0; copy < source.totals.size(); ++copy) {
    for (const auto field :
         {&StoredTotals::revision, &StoredTotals::rules, &StoredTotals::bytes, &StoredTotals::mark})
      desk_->totals[copy].*field = (source.totals[copy].*field).load();
  }
  desk_->wear = source.wear.load();
  desk_->debris = source.debris.load() + 1;
  desk_->closed |= Desk::kInterrupted;
  std::uint64_t expected = phase.bits();
  return header_.phase.compare_exchange_strong(expected, phase.handed_over().bits());
}

bool Turn::set_phase(Epoch epoch, bool mixed) const {
  std::uint64_t expected = header_.phase.load();
  const std::uint64_t next = Phase{expected}.in(epoch, mixed).bits();
  return is_named_by(Phase{expected}) &&
         (next == expected || header_.phase.compare_exchange_strong(expected, next));
}

// Release: a replacement that finds the table open sees all that this turn did.
void Turn::leave() {
  if (desk_ != nullptr) {
    set(Desk::kHeld | Desk::kFirm | (has(Desk::kRebuilding) ? 0 : Desk::kSlow), false);
  }
  desk_ = nullptr;
  held_.reset();
}

}  // namespace gracetree::classifier
