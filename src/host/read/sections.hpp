// A processor's read side: its mode, guards and interrupts, and the one section that they share.
//
// Only the processor's own thread runs this code, but a signal handler may enter between any two
// instructions. So a handler trusts no count, only the SectionState, and does one of three things:
//  - In a section, nothing: the context that it interrupted cannot report or leave until the handler has
//    returned.
//  - Outside one, it begins one as a guard would, and notes its own level in the state. Its exit ends that
//    one.
//  - While the state is changing, it puts the processor in the tree and leaves it there, as another entrant
//    could. It marks the state, so that a leaver knows to leave again. If the door is closed, it first takes
//    the processor out of the tree and waits there, since the context beneath it cannot.
//
// Miscounts err toward staying in the section. An exit needs its token, so there cannot be one too many. A
// lost exit is repaired only where no handler can be active above: at an enclosing exit, or at a safe point.
// Every entry lowers a level that is above its own, so that no later handler takes a lost exit's section for
// its own.
//
// When a guard, an interrupt or a busy spell ends, the processor either leaves the tree or lingers in it, as
// Lingering chose at its entry. While it lingers, its next section costs one swap of a line of its own. It
// reports new numbers as sections begin and end, and a sampler evicts it if it stays away.
#pragma once

#include "gracetree/processor.hpp"
#include "host/read/core_sharing.hpp"
#include "host/read/lingering.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

// For the context that owns the processor's section, while it holds no reference.
inline void report_newest(const Tree& tree, SafePointWatch& watch, std::uint64_t flags) noexcept {
  // Acquire: pairs with the stores in Tree::start(), so that later reads see what was unlinked.
  const std::uint64_t newest = watch.started->load(kAcquire);
  touch(watch.started, Access::read);
  if (Ticket{watch.seen} >= Ticket{newest}) return;
  const Ticket before{std::exchange(watch.seen, newest)};
  const Ticket asking = reinterpret_cast<const Copy*>(watch.started)->asks_for_samples.load();
  if (before >= asking) [[likely]]
    return tree.report(*watch.word, Ticket{newest}, flags);
  tree.report(*watch.word, Ticket{newest}, flags);
  if (Ticket{newest} >= asking) sample_neighbours(tree, *watch.word, Ticket{asking.number() - 1});
}

class Sections {
 public:
  // Bits of SafePointWatch::detour: the processor will not linger; it is busy, and reports without climbing.
  static constexpr std::uint32_t kLeaveAtEnd = 1;
  static constexpr std::uint32_t kUnclimbed = ChildWord::kUnclimbed;

  Sections(Tracker& tracker, ActorId id, Admission admission, SafePointWatch& watch);
  Sections(const Sections&) = delete;
  Sections& operator=(const Sections&) = delete;

  // Enters and removes this in its thread's list, which may_wait() reads.
  void link() noexcept;
  void unlink() noexcept;
  // False if the calling thread is a library thread, or is in a section of this domain, by any handle.
  static bool may_wait(const Tracker& tracker) noexcept;
  // Whether it is in such a section through this copy of the library. Another copy's threads may wait.
  static bool bars_wait(std::uint64_t device, std::uint64_t inode) noexcept;
  // A library thread says whose frees it runs, so that another copy can refuse it a barrier of that domain.
  static void begin_running_frees(const Tracker& tracker) noexcept;
  static bool runs_frees_in_another_copy(const Tracker& tracker) noexcept;

  Mode mode() const noexcept { return mode_; }
  void set_mode(Mode mode) noexcept;
  // The same, with the usual case of a processor that lingers inlined.
  void go_busy() noexcept;
  void go_idle() noexcept;
  void pass_safe_point() noexcept;
  // A busy processor ends its section for the length of a wait. It stays busy, so the door does not stop it.
  void begin_wait() noexcept;
  void end_wait() noexcept;
  // Leaves the tree, whatever is open.
  void abandon() noexcept;

  // The rest of a guard's entry and exit, when SafePointWatch's inlined parts are not enough.
  void finish_entry(bool swapped) noexcept;
  void finish_exit() noexcept;
  // A guard that gives up if the door stays closed for `limit`.
  [[nodiscard]] bool try_enter(Duration limit) noexcept;

  // A writer's own guard. It always stays in the tree, since catch_up() follows the start of its grace
  // period.
  void enter() noexcept {
    if (const SafePointWatch::Entry entry = watch_.enter(); entry != SafePointWatch::Entry::done) [[unlikely]]
      begin_guard(entry == SafePointWatch::Entry::swapped, Stay::always);
  }
  void leave() noexcept {
    if (!watch_.leave()) [[unlikely]]
      end_guard();
  }
  // Reports the newest number if the processor is between two guards, which spares a sampler the visit.
  void catch_up() noexcept {
    if (watch_.started->load(kRelaxed) != watch_.seen && state_.load(kRelaxed) == SectionState::kReady)
      report_between_guards();
  }
  // For each turn of a wait that may_wait() allowed, and so lies below every handler. Catches up the calling
  // thread's processors of that domain, and repairs exits that were lost meanwhile, or it would wait for
  // itself.
  static void tend_in_wait(const Tracker& tracker) noexcept;

  bool in_section() const noexcept { return may_be_reading(state_.load(kRelaxed)); }
  // Under a guard or an Interrupt.
  bool in_scope() const noexcept { return guards() != 0; }

  unsigned manual_depth() const noexcept { return actor_.manual_depth.load(kRelaxed); }
  InterruptToken enter_interrupt() noexcept;
  void exit_interrupt(InterruptToken token) noexcept;
  void enter_trampoline() noexcept;
  // Takes manual_depth() and SafePointWatch::guards from before the entry.
  void exit_trampoline(unsigned prior_depth, std::uint32_t prior_guards) noexcept;

  Duration time_yielded() const noexcept { return sharing_.time_yielded(); }

 private:
  static constexpr unsigned kTokenDepthBits = 24;
  // The other bits of SafePointWatch::detour.
  static constexpr std::uint32_t kInterrupted = SafePointWatch::kInterrupted;
  static constexpr std::uint32_t kDetectingRaces = 4;  // each section's end is noted for ThreadSanitizer

  // Whether the processor stays in the tree when the section ends. In a turn it reports without climbing, and
  // then leaves.
  enum class Stay : std::uint8_t { never, if_frequent, always, for_turn };

  std::uint32_t guards() const noexcept { return watch_.guards & ~SafePointWatch::kBusy; }
  std::uint32_t level() const noexcept { return trampolines_.load(kRelaxed) + manual_depth(); }
  bool usable() const noexcept { return *watch_.usable; }
  void require_usable() const noexcept {
    if (!usable()) die("a processor was used after fork(); the child must open the domain again");
  }
  void set_detour(std::uint32_t bits, bool on) noexcept;
  bool admitted() noexcept;
  bool admitted_while_idle() noexcept;
  bool thread_has_another_section() const noexcept;

  void begin_busy() noexcept;
  void end_busy(Stay stay) noexcept;
  void begin_guard(bool swapped, Stay stay) noexcept;
  void end_guard() noexcept;
  void report_between_guards() noexcept;
  void begin_interrupt() noexcept;
  void end_interrupt() noexcept;
  void forget_lost_exits(unsigned depth) noexcept;
  void repair() noexcept;

  void hold(std::uint32_t level, Stay stay) noexcept;
  [[nodiscard]] bool try_hold(std::uint32_t level, Stay stay) noexcept;
  [[nodiscard]] bool resume() noexcept;
  [[nodiscard]] bool enter_tree(std::uint32_t level, Stay stay) noexcept;
  void borrow(SectionState found) noexcept;
  void release() noexcept;
  void leave_tree() noexcept;

  Tracker& tracker_;
  ActorId id_;
  Mode mode_ = Mode::idle;
  PlaceRecord& record_;
  std::atomic<SectionState>& state_;
  Actor& actor_;
  SafePointWatch& watch_;
  Lingering lingering_;
  unsigned entry_height_ = 0;  // how far the last entry into the tree climbed, as the next likely will
  Sections* next_in_thread_ = nullptr;
  CoreSharing sharing_;

  // Shared with this thread's signal handlers. Manual entries count in Actor::manual_depth.
  std::atomic<std::uint32_t> trampolines_{0};
  Word next_token_{1};
  std::array<Word, 64> open_tokens_{};  // by depth. A deeper token is checked by its depth alone
};

// Like an inlined guard, this learns of a closed door by the grace period that the closer starts.
inline void Sections::go_busy() noexcept {
  SectionState ready = SectionState::kReady;
  if ((watch_.guards | watch_.detour.load(kRelaxed)) != 0 || !usable() ||
      !state_.compare_exchange_strong(ready, SectionState::kIn))
    return set_mode(Mode::busy);
  fence_after_swap();  // [C], as in resume()
  if (watch_.started->load(kRelaxed) != watch_.seen && !resume()) return set_mode(Mode::busy);
  sharing_.arrive();
  lingering_.begin_spell(Ticket{watch_.seen});
  watch_.guards = SafePointWatch::kBusy;
  actor_.mode.store(mode_ = Mode::busy, kRelease);
}

inline void Sections::go_idle() noexcept {
  if (watch_.guards != SafePointWatch::kBusy || watch_.detour.load(kRelaxed) != 0 || !usable() ||
      watch_.started->load(kRelaxed) != watch_.seen || !tracker_.door.open())
    return set_mode(Mode::idle);
  watch_.guards = 0;
  state_.store(SectionState::kReady, kRelease);  // pairs with the load in a Descent
  watch_.countdown = 0;                          // as in end_busy()
  sharing_.depart();
  actor_.mode.store(mode_ = Mode::idle, kRelease);
}

}  // namespace gracetree::host
