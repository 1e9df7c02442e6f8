#include "host/read/sections.hpp"

#include <algorithm>

#include "host/read/exemption.hpp"

namespace gracetree::host {
namespace {

thread_local Sections* first_in_thread = nullptr;
thread_local bool thread_is_exempt = false;

// A processor that is not busy watches this, so that each of its safe points leaves the inlined path.
const Word always_due{1};

}  // namespace

void exempt_this_thread() noexcept { thread_is_exempt = true; }

Sections::Sections(Tracker& tracker, ActorId id, Admission admission, SafePointWatch& watch)
    : tracker_(tracker),
      id_(id),
      admission_(tracker.segment.tracking.places[index_of(id)].admission),
      actor_(tracker.roster.actor(id)),
      watch_(watch),
      sharing_(tracker, id, watch.countdown) {
  admission_ = thread_is_exempt ? Admission::exempt : admission;
  watch_leaf();
}

void Sections::link() noexcept { next_in_thread_ = std::exchange(first_in_thread, this); }

void Sections::unlink() noexcept {
  Sections** link = &first_in_thread;
  while (*link != nullptr && *link != this) link = &(*link)->next_in_thread_;
  if (*link == this) *link = next_in_thread_;
  note_thread_mode();
}

void Sections::note_thread_mode() noexcept {
  const Sections* own = first_in_thread;
  while (own != nullptr && (own->mode_ != Mode::busy || !own->tracker_.segment.usable()))
    own = own->next_in_thread_;
  set_thread_busy(own != nullptr);
}

bool Sections::may_wait(const Tracker& tracker) noexcept {
  for (const Sections* own = first_in_thread; own != nullptr; own = own->next_in_thread_) {
    if (own->tracker_.segment.usable() && own->tracker_.segment.same_as(tracker.segment) && own->in_section())
      return false;
  }
  return !on_service_thread();
}

bool Sections::admitted() noexcept {
  if (tracker_.door.open()) return true;
  if (thread_is_exempt) admission_ = Admission::exempt;
  return admission_ == Admission::exempt;
}

bool Sections::sit(std::uint32_t depth, Duration limit) noexcept {
  Tree::Taken taken{};
  for (;;) {
    if (!admitted() && !tracker_.door.wait(limit)) return false;
    taken = tracker_.tree.take_seat(id_, tracker_.tree.current_core());
    if (admitted()) break;
    if (!taken.borrowed) Tree::release_seat(*taken.seat);
  }
  compiler_fence();
  // A lower depth than the true one only makes the seat go back later.
  holding_.store(
      {static_cast<std::uint32_t>(taken.seat - tracker_.segment.tracking.seats.data()) + 1,
       static_cast<std::uint16_t>(std::min(depth, 0xffffU)),
       taken.borrowed ? Holding::mark(SeatWord{taken.seat->word.load(kRelaxed)}) : std::uint16_t{0}},
      kRelaxed);
  compiler_fence();
  return true;
}

void Sections::give_back(Holding held) noexcept {
  compiler_fence();
  step("seat.leaving");
  if (held.seat != 0 && held.borrowed == 0)
    Tree::release_seat(tracker_.segment.tracking.seats[held.seat - 1]);
  compiler_fence();
}

bool Sections::hold(std::uint32_t depth, Duration limit) noexcept {
  compiler_fence();
  // Again after sitting, since a handler may give back a seat that this context was about to borrow.
  for (bool sat = false; !holds_for(depth, sat); sat = true) {
    if (!sit(depth, limit)) return false;
  }
  compiler_fence();
  return true;
}

bool Sections::try_enter(Duration limit) noexcept {
  require_usable();
  scopes_.store(scopes_.load(kRelaxed) + 1, kRelaxed);
  if (hold(depth(), limit)) return true;
  scopes_.store(scopes_.load(kRelaxed) - 1, kRelaxed);
  return false;
}

inline bool Sections::holds_for(std::uint32_t depth, bool sat) noexcept {
  for (Holding held = holding(); seated(held);) {
    if (sat || held.depth == 0 || held.depth < depth) return true;
    // A true holder is shallower, so this one lost its exit. A later handler must not take it for itself.
    Holding lowered = held;
    lowered.depth = static_cast<std::uint16_t>(depth == 0 ? 0 : depth - 1);
    if (holding_.compare_exchange_strong(held, lowered, kRelaxed)) return true;
  }
  return false;
}

void Sections::let_go() noexcept {
  compiler_fence();
  const Holding held = holding();
  const std::uint32_t own = depth();
  if (held.depth == own) {
    holding_.store({}, kRelaxed);
    give_back(held);
  } else if (held.depth > own) {
    stand();  // a handler that lost its exit took it, and another handler could give it back meanwhile
  }
  compiler_fence();
}

void Sections::unlock() noexcept {
  leave();
  if (!in_section() && tracker_.segment.usable() && sharing_.hurried(tracker_.tree.current_core()))
    sharing_.step_aside();
}

InterruptToken Sections::enter_interrupt() noexcept {
  require_usable();
  // One instruction, or it could overwrite the count of a handler that lands here and loses its exit.
  const std::uint32_t below = actor_.manual_depth.fetch_add(1, kRelaxed);
  hold(depth());
  const std::uint64_t token =
      next_token_.fetch_add(1, kRelaxed) << kTokenDepthBits | (below & (bit(kTokenDepthBits) - 1));
  open_tokens_[below % open_tokens_.size()].store(token, kRelaxed);
  return InterruptToken{token};
}

void Sections::exit_interrupt(InterruptToken token) noexcept {
  if (!tracker_.segment.usable()) return;
  const auto bits = static_cast<std::uint64_t>(token);
  const auto below = static_cast<std::uint32_t>(bits & (bit(kTokenDepthBits) - 1));
  if (token == InterruptToken::none || below >= manual_depth() ||
      !swap_if(open_tokens_[below % open_tokens_.size()], bits, 0)) {
    tracker_.roster.events().log_miscount(id_, Cause::unmatched_exit, manual_depth());
    return;
  }
  forget_lost_exits(below + 1);
  let_go();
  actor_.manual_depth.fetch_sub(1, kRelaxed);
}

void Sections::forget_lost_exits(unsigned depth) noexcept {
  const std::uint32_t found = manual_depth();
  if (found <= depth || !tracker_.segment.usable()) return;
  tracker_.roster.events().log_miscount(id_, Cause::lost_exit, found);
  miscounted_.store(true, kRelaxed);
  actor_.manual_depth.store(depth, kRelaxed);
  compiler_fence();
}

// At a safe point outside every scope. If it returns true, the processor holds no seat.
bool Sections::repair() noexcept {
  if (manual_depth() == 0 && !miscounted_.load(kRelaxed)) [[likely]]
    return false;
  forget_lost_exits(0);
  miscounted_.store(false, kRelaxed);
  abandon();
  return true;
}

// A lost exit in the middle of another entry can leave a seat that `holding_` does not name.
void Sections::abandon() noexcept {
  sharing_.reset();
  stand();
  tracker_.tree.for_each_possible_seat(id_, [&](Seat& seat) {
    if (SeatWord{seat.word.load(kRelaxed)}.held_by(id_)) Tree::release_seat(seat);
  });
}

void Sections::set_holder(std::uint16_t depth) noexcept {
  Holding held = holding();
  held.depth = depth;
  holding_.store(held, kRelaxed);
}

void Sections::set_mode(Mode mode) noexcept {
  const bool busy = mode == Mode::busy;
  if (busy) require_usable();
  if (!tracker_.segment.usable()) return;
  if (in_scope()) {
    if (busy || mode_ == Mode::busy) set_holder(busy ? 0 : 1);
  } else {
    repair();
    if (!busy) {
      stand();
    } else {
      if (mode_ != Mode::busy) sharing_.arrive();
      hold(0);
    }
    if (mode == Mode::offline) sharing_.reset();
  }
  if (mode_ != mode) actor_.mode.store(mode_ = mode, kRelaxed);
  note_thread_mode();
  watch_leaf();
}

void Sections::watch_leaf() noexcept {
  if (mode_ != Mode::busy) {
    watch_.started = &always_due;
    watch_.seen = 0;
    watch_.report = &watch_;
    return;
  }
  seat_ = &tracker_.segment.tracking.seats[holding().seat - 1];
  watch_.started = &tracker_.tree.leaf_started(*seat_).word();
  watch_.seen = seat_->passed.load().number();
  watch_.report = seat_;
  core_ = seat_->core.load(kRelaxed);
}

void Sections::pass_safe_point() noexcept {
  if (!tracker_.segment.usable() || in_scope()) return;
  if (repair()) set_mode(mode_);
  if (mode_ != Mode::busy) return;

  // Acquire: pairs with the raise in Tree::sample_leaf(), so that later reads see what was unlinked.
  const std::uint64_t newest = watch_.started->load(kAcquire);
  touch(watch_.started, Access::read);
  if (std::exchange(watch_.seen, newest) != newest) {
    --watch_.countdown;
    touch(seat_, Access::write);
    seat_->passed.store(Ticket{newest});  // release: pairs with the load in Tree::sample_leaf()
  }
  const unsigned core = tracker_.tree.current_core();
  if (sharing_.should_pause(core)) [[unlikely]] {
    stand();
    sharing_.pause();
    hold(0);
    watch_leaf();
  } else if (core != core_) {
    seat_->core.store(core_ = core, kRelaxed);
  }
}

}  // namespace gracetree::host
