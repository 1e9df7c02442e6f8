#include "host/read/sections.hpp"

#include "host/os/threads.hpp"
#include "host/read/exemption.hpp"

namespace gracetree::host {
namespace {

constexpr std::int64_t kCarriedStride = 16384;  // safe points

thread_local bool thread_is_exempt = false;
thread_local bool thread_lends = false;

}  // namespace

void exempt_this_thread() noexcept { thread_is_exempt = true; }
void lend_this_threads_processors() noexcept { thread_lends = true; }
bool lends_processors() noexcept { return thread_lends; }

Sections::Sections(Tracker& tracker, ActorId id, Admission admission, SafePointWatch& watch)
    : tracker_(tracker),
      id_(id),
      record_(tracker.tree.record_of(id)),
      state_(record_.section),
      actor_(tracker.roster.actor(id)),
      watch_(watch),
      sharing_(tracker, id, watch.countdown, thread_lends) {
  record_.admission = thread_is_exempt ? Admission::exempt : admission;
  // A lent processor may report once and then wait while it is busy. A copy can lag, and it would then wait
  // for itself.
  watch.started =
      &(thread_lends ? tracker.segment.tracking.header->started : tracker.tree.copy_for(id)).word();
  watch.countdown = 0;
  watch.section = reinterpret_cast<Word*>(&state_);
  watch.usable = tracker.segment.usable_flag();
  watch.word = &tracker.tree.word_of(id);
  set_detour(kDetectingRaces, detecting_races());
}

void Sections::set_detour(std::uint32_t bits, bool on) noexcept {
  if (((watch_.detour.load(kRelaxed) & bits) != 0) == on) return;
  on ? watch_.detour.fetch_or(bits) : watch_.detour.fetch_and(~bits);
}

// A busy processor is counted even in a pause. This is the word that is counted, and not `mode_`, since a
// handler may land between the stores of the two.
bool Sections::admitted() noexcept {
  return admitted_while_idle() || actor_.mode.load(kRelaxed) == Mode::busy;
}

bool Sections::admitted_while_idle() noexcept {
  if (tracker_.door.open()) return true;
  if (thread_is_exempt) record_.admission = Admission::exempt;
  return record_.admission == Admission::exempt;
}

// Puts the processor in a section that no context above `level` ends.
void Sections::hold(std::uint32_t level, Stay stay) noexcept {
  while (!try_hold(level, stay)) tracker_.door.wait();
}

// The same, or false if the door is closed.
bool Sections::try_hold(std::uint32_t level, Stay stay) noexcept {
  const SectionState own = in_section_until(level);
  for (;;) {
    SectionState found = state_.load();
    if (found >= SectionState::kIn) {
      fence_after_swap();  // [C], which the interrupted context may not have reached
      if (found <= own || state_.compare_exchange_strong(found, own)) return true;
    } else if (may_be_reading(found) && level > 0) {
      borrow(found);
      return true;
    } else if (!admitted()) {
      return false;
    } else if (found == SectionState::kReady) {
      if (state_.compare_exchange_strong(found, own) && resume()) return true;
    } else if (state_.compare_exchange_strong(found, SectionState::kChanging) && enter_tree(level, stay)) {
      return true;
    }
  }
}

// After the swap from kReady. False if the door has closed, and the processor has left the tree.
bool Sections::resume() noexcept {
  fence_after_swap();  // [C], pairs with the swap in a Descent and in list_readers()
  step("guard.resumed");
  report_newest(tracker_.tree, watch_, ChildWord::kSampled);
  if (admitted()) return true;
  leave_tree();
  return false;
}

// False if the door has closed, and the processor has left the tree.
bool Sections::enter_tree(std::uint32_t level, Stay stay) noexcept {
  tracker_.segment.end_if_overwritten();
  step("enter.changing");
  tracker_.tree.prefetch_entry(id_, entry_height_);
  if (stay == Stay::if_frequent) {
    const std::int64_t missed = Ticket{watch_.started->load(kRelaxed)} - Ticket{watch_.seen};
    const std::uint64_t processors = tracker_.segment.tracking.header->used_processors.load(kRelaxed);
    stay = lingering_.pays(now(), missed, processors) ? Stay::always : Stay::never;
  }
  const std::uint64_t flags =
      (stay == Stay::always ? ChildWord::kSampled : 0) | (stay == Stay::for_turn ? kUnclimbed : 0);
  set_detour(kLeaveAtEnd, stay != Stay::always);
  set_detour(kUnclimbed, stay == Stay::for_turn);
  record_.core.store(tracker_.cores.current(), kRelaxed);
  tracker_.tree.activate(id_, flags);
  entry_height_ = tracker_.tree.link(id_);
  watch_.seen = ChildWord{watch_.word->load()}.passed().near(Ticket{watch_.started->load()}).number();
  report_newest(tracker_.tree, watch_, flags);
  lingering_.begin_spell(Ticket{watch_.seen});
  if (!admitted()) {  // after the number, which a closer raises: so no later guard misses both
    leave_tree();
    return false;
  }
  step("enter.linked");
  state_.store(in_section_until(level), kRelease);
  compiler_fence();
  return true;
}

// Only an admitted handler marks the state as borrowed, and the processor has counted as a reader ever since.
// So a handler that finds the mark goes on, as in any open section.
void Sections::borrow(SectionState found) noexcept {
  for (;;) {
    // One change of an active word is enough, and its count has no room for a storm of them.
    const ChildWord word{watch_.word->load()};
    if (found == SectionState::kChanging || !word.active())
      tracker_.tree.activate(id_, word.bits() & ChildWord::kAdvice);
    tracker_.tree.link(id_);
    if (found == SectionState::kBorrowed || admitted()) break;
    leave_tree();
    tracker_.door.wait();
    state_.store(SectionState::kChanging);
  }
  state_.store(SectionState::kBorrowed, kRelease);
  compiler_fence();
}

// Ends the section, whose state names no level.
void Sections::release() noexcept {
  note_done();
  if ((watch_.detour.load(kRelaxed) & kLeaveAtEnd) == 0) {
    report_newest(tracker_.tree, watch_, ChildWord::kSampled);
    step("guard.ending");
    if (admitted_while_idle()) {
      state_.store(SectionState::kReady, kRelease);  // pairs with the load in a Descent
      return;
    }
  }
  lingering_.leave(now(), Ticket{watch_.seen});
  leave_tree();
}

void Sections::leave_tree() noexcept {
  note_done();
  for (SectionState found = SectionState::kBorrowed; found != SectionState::kChanging;) {
    state_.store(found = SectionState::kChanging, kRelease);
    compiler_fence();
    step("leave.changing");
    tracker_.tree.leave(id_);
    step("leave.climbed");
    state_.compare_exchange_strong(found, SectionState::kOut);
  }
}

void Sections::begin_guard(bool swapped, Stay stay) noexcept {
  require_usable();
  if (!swapped || !resume()) hold(0, stay);
}

void Sections::finish_entry(bool swapped) noexcept {
  begin_guard(swapped, Stay::if_frequent);
  sharing_.check_policy();
}

bool Sections::try_enter(Duration limit) noexcept {
  const SafePointWatch::Entry entry = watch_.enter();
  if (entry == SafePointWatch::Entry::done) return true;
  require_usable();
  if ((entry == SafePointWatch::Entry::swapped && resume()) || try_hold(0, Stay::if_frequent)) return true;
  for (const Instant begin = now(); now() - begin < limit && tracker_.door.wait(limit - (now() - begin));) {
    if (try_hold(0, Stay::if_frequent)) return true;
  }
  watch_.guards = 0;
  return false;
}

void Sections::end_guard() noexcept {
  watch_.guards = 0;
  if (!usable()) return;
  set_detour(kInterrupted, false);
  if (level() == 0) {
    release();
  } else {
    set_detour(kInterrupted, true);
    state_.store(in_section_until(1), kRelease);
  }
}

void Sections::finish_exit() noexcept {
  end_guard();
  if (!usable()) return;
  sharing_.check_policy();
  if (!in_section() && sharing_.asked_to_step_aside() && !thread_has_another_section()) sharing_.step_aside();
}

void Sections::report_between_guards() noexcept {
  SectionState ready = SectionState::kReady;
  if (usable() && state_.compare_exchange_strong(ready, SectionState::kIn)) release();
}

void Sections::abandon() noexcept {
  forget_lost_exits(0);
  sharing_.reset();
  leave_tree();
}

void Sections::begin_busy() noexcept {
  sharing_.arrive();
  // An Interrupt keeps its section, which its exit ends, or hands on if the processor is still busy.
  if (trampolines_.load(kRelaxed) == 0) hold(0, Stay::if_frequent);
  lingering_.begin_spell(Ticket{watch_.seen});
  watch_.guards |= SafePointWatch::kBusy;
}

void Sections::end_busy(Stay stay) noexcept {
  watch_.guards = guards();
  if (in_scope()) {
    if (mode_ == Mode::busy) set_detour(kLeaveAtEnd, true);
  } else if (stay != Stay::never) {
    release();
  } else if (state_.load(kRelaxed) != SectionState::kOut) {
    leave_tree();
  }
  watch_.countdown = 0;  // so that each safe point repairs, and brings a qsbr thread online
}

void Sections::set_mode(Mode mode) noexcept {
  if (mode == Mode::busy) require_usable();
  if (!usable()) return;
  if (!in_scope()) repair();
  if (mode != Mode::busy) {
    end_busy(mode == Mode::idle && mode_ == Mode::busy ? Stay::if_frequent : Stay::never);
    mode == Mode::offline ? sharing_.reset() : sharing_.depart();
  } else if (mode_ != Mode::busy) {
    begin_busy();
  }
  if (mode_ != mode) actor_.mode.store(mode_ = mode, kRelease);  // pairs with the load in list_readers()
}

void Sections::begin_wait() noexcept {
  repair();
  end_busy(Stay::if_frequent);
  sharing_.depart();
}

void Sections::end_wait() noexcept {
  repair();
  begin_busy();
}

void Sections::pass_safe_point() noexcept {
  if (!usable() || in_scope()) return;
  repair();
  if (mode_ != Mode::busy) return;
  tracker_.segment.end_if_overwritten();
  note_done();
  if (lingering_.spell_is_long(Ticket{watch_.started->load(kRelaxed)})) set_detour(kLeaveAtEnd, true);
  const std::uint32_t detour = watch_.detour.load(kRelaxed);
  report_newest(tracker_.tree, watch_,
                (detour & kLeaveAtEnd) != 0 ? detour & kUnclimbed : ChildWord::kSampled);
  if (watch_.countdown > 0) return;
  const unsigned core = tracker_.cores.current();
  if (core != record_.core.load(kRelaxed)) record_.core.store(core, kRelaxed);
  if (!sharing_.should_pause(core)) {
    // This path misses the cache several times. The processors of one thread must not all take it in one
    // round.
    if (busy_in_thread > 1)
      watch_.countdown = kCarriedStride + std::int64_t{index_of(id_)} * 97 % kCarriedStride;
    return;
  }
  if (thread_has_another_section()) {
    sharing_.skip_pause();
  } else {
    std::optional<SignalsBlocked> blocked;
    if (CoreSharing::blocks_signals()) blocked.emplace();
    leave_tree();
    sharing_.pause();
    const bool gathered = sharing_.has_turn() && tracker_.header.shape.cores <= Tree::kMostGathered;
    hold(0, gathered ? Stay::for_turn : Stay::never);
  }
}

}  // namespace gracetree::host
