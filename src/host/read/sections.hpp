// A processor's read side: its mode, guards and interrupts, and the seat that they share.
//
// Only the processor's own thread runs this code, but a signal handler may enter between any two
// instructions. Each context raises a depth, takes a seat if `holding_` is empty, and notes its depth
// there; it gives the seat back, if it is the one noted, before it lowers the depth. A handler that lands
// in the middle of either finds `holding_` empty and uses a seat of its own. So no step is shared.
//
// Miscounts err toward holding the seat. An exit needs its token, so there cannot be one too many. A lost
// exit is repaired only where no handler can be active above: at an enclosing exit, or at a safe point.
#pragma once

#include "gracetree/processor.hpp"
#include "host/read/core_sharing.hpp"
#include "host/segment/tracker.hpp"

namespace gracetree::host {

class Sections {
 public:
  Sections(Tracker& tracker, ActorId id, Admission admission, SafePointWatch& watch);
  Sections(const Sections&) = delete;
  Sections& operator=(const Sections&) = delete;

  // Enters and removes this in its thread's list, which may_wait() reads.
  void link() noexcept;
  void unlink() noexcept;
  // False if the calling thread is a library thread, or is in a section of this domain, by any handle.
  static bool may_wait(const Tracker& tracker) noexcept;

  Mode mode() const noexcept { return mode_; }
  void set_mode(Mode mode) noexcept;
  void pass_safe_point() noexcept;
  // Gives up every seat, whatever is open.
  void abandon() noexcept;

  // Handlers leave `scopes_` as they found it, so it needs no read-modify-write.
  void enter() noexcept {
    require_usable();
    scopes_.store(scopes_.load(kRelaxed) + 1, kRelaxed);
    hold(depth());
  }
  // False if the door stayed closed for `limit`.
  bool try_enter(Duration limit) noexcept;
  void leave() noexcept {
    if (!tracker_.segment.usable() || !in_scope()) return;
    let_go();
    scopes_.store(scopes_.load(kRelaxed) - 1, kRelaxed);
  }
  // leave(), and then yields if the core is wanted by a late reader.
  void unlock() noexcept;
  bool in_section() const noexcept { return seated(holding()); }
  bool in_scope() const noexcept { return scopes_.load(kRelaxed) != 0; }

  unsigned manual_depth() const noexcept { return actor_.manual_depth.load(kRelaxed); }
  InterruptToken enter_interrupt() noexcept;
  void exit_interrupt(InterruptToken token) noexcept;
  // Forgets, and reports, manual entries above `depth`. They must be certain to have ended.
  void forget_lost_exits(unsigned depth) noexcept;

  Duration time_yielded() const noexcept { return sharing_.time_yielded(); }

 private:
  static constexpr unsigned kTokenDepthBits = 24;

  struct alignas(8) Holding {
    std::uint32_t seat = 0;      // its index plus 1, or 0
    std::uint16_t depth = 0;     // of the context that gives it back; 0 while the processor is busy
    std::uint16_t borrowed = 0;  // if not 0, Holding::mark() of the interrupted context's sitting

    static std::uint16_t mark(SeatWord word) { return static_cast<std::uint16_t>(word.sitting() << 1 | 1); }
  };

  Holding holding() const noexcept { return holding_.load(kRelaxed); }
  std::uint32_t depth() const noexcept { return scopes_.load(kRelaxed) + manual_depth(); }
  // A borrowed seat may have gone back to the tree, if its borrower lost its exit.
  bool seated(Holding held) const noexcept {
    if (held.borrowed == 0) return held.seat != 0;
    const SeatWord word{tracker_.segment.tracking.seats[held.seat - 1].word.load(kRelaxed)};
    return word.held_by(id_) && Holding::mark(word) == held.borrowed;
  }
  void require_usable() const noexcept {
    if (!tracker_.segment.usable())
      die("a processor was used after fork(); the child must open the domain again");
  }
  static void note_thread_mode() noexcept;
  bool hold(std::uint32_t depth, Duration limit = kForever) noexcept;
  bool holds_for(std::uint32_t depth, bool sat) noexcept;
  void let_go() noexcept;
  bool admitted() noexcept;
  bool sit(std::uint32_t depth, Duration limit) noexcept;
  void give_back(Holding held) noexcept;
  void stand() noexcept { give_back(holding_.exchange({}, kRelaxed)); }
  void set_holder(std::uint16_t depth) noexcept;
  bool repair() noexcept;
  void watch_leaf() noexcept;

  Tracker& tracker_;
  ActorId id_;
  std::atomic<Admission>& admission_;
  Actor& actor_;
  SafePointWatch& watch_;
  CoreSharing sharing_;
  Mode mode_ = Mode::idle;
  Seat* seat_ = nullptr;  // while busy
  unsigned core_ = 0;     // as the seat says
  Sections* next_in_thread_ = nullptr;

  // Shared with this thread's signal handlers.
  std::atomic<Holding> holding_{};
  std::atomic<std::uint32_t> scopes_{
      0};  // guards and trampolines. Manual entries count in Actor::manual_depth
  std::atomic<bool> miscounted_{false};
  Word next_token_{1};
  std::array<Word, 64> open_tokens_{};
};

}  // namespace gracetree::host
