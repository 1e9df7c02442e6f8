#include "classifier/write/writer_lock.hpp"

#include <ctime>

#include "host/os/cancellation.hpp"

namespace gracetree::classifier {
namespace {

using Clock = std::chrono::steady_clock;

// Of paused_after.
constexpr unsigned kMostDoublings = 12;
constexpr unsigned kDoublingsForSlowHolder = 7;
// A writer that loses the lock so many times in a row is taken to share its core. It could go on losing.
constexpr unsigned kLossesOfSlowHolder = 2;

constexpr Clock::duration kSpinTime = std::chrono::microseconds(20);
constexpr Clock::duration kLongestSleep = std::chrono::milliseconds(1);
// A replacement that keeps finding the lock held queues for it: it could miss every gap.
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

// One writer's wait for the lock: spins, each but the first booked in the table's queue.
class Wait {
 public:
  explicit Wait(LockQueue& queue) : queue_(queue) {}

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
  LockQueue& queue_;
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
SpareWorkspace* spare_workspace(const Domain& domain, unsigned number) noexcept {
  try {
    const std::string name = "classifier.desk." + std::to_string(number);
    return reinterpret_cast<SpareWorkspace*>(domain.region(name, sizeof(SpareWorkspace)).data());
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

// The workspace's flags are only a hint here, so their load needs no order: take_if_free(), take() and
// Writer::commit_beside_others() all look again.
WriterLock::WriterLock(const Table& table, const Processor& processor, Grip grip, Clock::duration patience,
                       unsigned losses, Need need) noexcept
    : processor_(processor), header_(TableAccess::header(table)), locks_(TableAccess::locks(table)) {
  const std::uint32_t flags = Workspace::kHeld | (grip == Grip::kFirm ? Workspace::kFirm : 0) |
                              (losses >= kLossesOfSlowHolder ? Workspace::kSlow : 0);
  // However often it has lost the lock, a writer tries to pass before its patience ends.
  const Clock::duration reluctance =
      std::min(paused_after * (1 << std::min(losses, kMostDoublings)), patience / 2);
  for (Wait wait(header_.lock_queue);;) {
    const Phase phase = header_.load_phase();
    const Workspace& holder = header_.workspace_at(phase.workspace());
    const std::uint32_t closed = holder.closed.load(std::memory_order_relaxed);
    bool sits = true;
    if (need == Need::kLockOrOpenLanes && !wait.starved()) {
      const bool free = (closed & Workspace::kHeld) == 0 && header_.load_phase() == phase;
      found_lanes_open_ = free && closed == 0 && !phase.mixed() && phase.workspace() == phase.source();
      if (found_lanes_open_) return;
      sits = free || wait.stalled() > kSpinTime;  // only the mutex tells that its holder is dead
    }
    if (sits && take_if_free(phase.workspace(), flags) && inherit(patience)) [[likely]]
      return;
    leave();

    wait.see(mix(header_.load_phase().bits()) + holder.beats.load(std::memory_order_relaxed));
    const unsigned least = (closed & Workspace::kSlow) != 0 ? kDoublingsForSlowHolder : 0;
    const Clock::duration left = (closed & Workspace::kFirm) != 0
                                     ? kLongestSleep
                                     : wait.time_to_pass(std::max(paused_after * (1 << least), reluctance));
    if (left == Clock::duration::zero() && take(phase, flags) && inherit(patience)) return;
    leave();
    if (wait.stalled() >= patience) return;
    wait.pause(left);
  }
}

bool WriterLock::lock_place(unsigned place) {
  binding_ = header_.tail().bindings[number_ = place].load();
  return static_cast<bool>(held_.emplace(parts_in(place, binding_).mutex, processor_));
}

// False unless that is the workspace with the lock, and is free.
bool WriterLock::take_if_free(unsigned workspace, std::uint32_t flags) {
  if (!lock_place(workspace) || !is_named_by(header_.load_phase())) return false;
  workspace_ = parts_in(workspace, binding_).workspace;
  const std::uint32_t found = workspace_->closed.load(std::memory_order_relaxed);
  // Sequentially consistent, as are the loads after it. It pairs with Writer::commit_beside_others(), which
  // fills its lane and then reads this word, and with inherit(), which reads this word after the phase has
  // changed hands.
  workspace_->closed.store((found & ~Workspace::kFirm) | flags |
                           ((found & Workspace::kHeld) != 0 ? Workspace::kInterrupted : 0));
  return kept();
}

bool WriterLock::take(Phase phase, std::uint32_t flags) {
  if (header_.workspaces_left_out != 0) return false;
  if ((header_.workspace_at(phase.workspace()).closed.load() & Workspace::kFirm) != 0) return false;
  bool locked = false;
  for (unsigned place = 0; place < kWorkspaces && !locked; ++place)
    locked = place != phase.workspace() && place != phase.source() && lock_place(place);
  // While this writer has the mutex, the workspace can neither come into use nor go to another place.
  if (!(locked || bring_spare(phase)) || header_.load_phase() != phase || !is_bound()) return false;
  workspace_ = parts_in(number_, binding_).workspace;
  workspace_->closed.store(flags);
  std::uint64_t expected = phase.bits();
  return header_.phase.compare_exchange_strong(expected, phase.taken_by(number_).bits());
}

// Locks a spare workspace that stands in no place, and puts it in one whose lane has nothing left to be seen
// to.
bool WriterLock::bring_spare(Phase phase) {
  const auto is_idle = [&](unsigned place) {
    binding_ = header_.tail().bindings[place].load();
    const Lane& lane = parts_in(place, binding_).lane;
    return place != phase.workspace() && place != phase.source() &&
           (lane.block.load() == 0 || lane.epoch.load() < phase.epoch());
  };
  for (number_ = 0; !is_idle(number_);) {
    if (++number_ == kWorkspaces) return false;
  }
  for (unsigned next = 0; header_.load_phase() == phase; ++next) {
    SpareWorkspace* const spare = spare_workspace(processor_.domain(), next);
    if (spare == nullptr) break;
    const auto stands = [&] {
      return std::ranges::any_of(header_.tail().bindings,
                                 [&](Binding binding) { return header_.spare_in(binding) == spare; });
    };
    if (stands() || !held_.emplace(spare->mutex, processor_) || stands()) continue;
    const auto distance = reinterpret_cast<std::byte*>(&header_) - reinterpret_cast<std::byte*>(spare);
    Binding before = std::exchange(binding_, binding_.occupied_by(static_cast<std::uint64_t>(distance)));
    return header_.tail().bindings[number_].compare_exchange_strong(before, binding_);
  }
  return false;
}

// Ends a handover, if one is under way. The writer at the source has lost its lock, and can alter there only
// what recovery does not depend on: the spare totals, later entries of the journal, and a count that the
// phase decides.
bool WriterLock::inherit(Clock::duration patience) {
  const Phase phase = header_.load_phase();
  if (!is_named_by(phase)) return false;
  if (phase.source() == number_) [[likely]]
    return true;
  Binding binding = header_.tail().bindings[number_].load();
  if (binding.distance() != binding_.distance() ||
      !header_.tail().bindings[number_].compare_exchange_strong(binding, binding.confirmed()))
    return false;
  const LaneParts before = parts_at(phase.source());
  const Workspace& source = *before.workspace;
  if ((source.closed.load() & Workspace::kFirm) != 0 && !Held(before.mutex, processor_, patience))
    return false;
  const Journal& from = source.journal;
  Journal& to = workspace_->journal;
  if ((to.kind = from.kind.load()) != Journal::Kind::kNone) {
    to.totals = from.totals.load();
    to.swap.store(from.swap.load());
    to.epoch.store(from.epoch.load());
    to.retirement.store(from.retirement.load());
    to.overflowed = from.overflowed.load();
    for (std::uint32_t i = 0, count = to.touched = from.touched.load(); i < count; ++i)
      to.touches[i].store(from.touches[i].load());
  }
  workspace_->totals_in_use = source.totals_in_use.load();
  for (std::size_t copy = 0; copy < source.totals.size(); ++copy) {
    for (const auto field :
         {&StoredTotals::revision, &StoredTotals::rules, &StoredTotals::bytes, &StoredTotals::mark})
      workspace_->totals[copy].*field = (source.totals[copy].*field).load();
  }
  workspace_->wear = source.wear.load();
  workspace_->debris = source.debris.load() + 1;
  workspace_->closed |= Workspace::kInterrupted;
  std::uint64_t expected = phase.bits();
  return header_.phase.compare_exchange_strong(expected, phase.handed_over().bits());
}

bool WriterLock::set_phase(Epoch epoch, bool mixed) const {
  std::uint64_t expected = header_.phase.load();
  const std::uint64_t next = Phase{expected}.in(epoch, mixed).bits();
  return is_named_by(Phase{expected}) &&
         (next == expected || header_.phase.compare_exchange_strong(expected, next));
}

// Release: a replacement that finds the table open sees all that this lock holder did.
void WriterLock::leave() {
  if (workspace_ != nullptr) {
    set(Workspace::kHeld | Workspace::kFirm | (has(Workspace::kRebuilding) ? 0 : Workspace::kSlow), false);
  }
  workspace_ = nullptr;
  held_.reset();
}

}  // namespace gracetree::classifier
