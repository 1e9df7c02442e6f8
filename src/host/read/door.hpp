// The membership word, and the wait of a processor that it does not admit.
//
// Invariant: once change() has closed the door and list_readers() has run, every section of a processor that
// is not exempt has been listed or never begins. An entrant changes its SectionState, fences [C] and reads
// the word; the closer swaps the word and then reads the states. So at least one of them sees the other. An
// inlined guard does not read the word: the closer starts a grace period, which sends it to the path that
// does.
#pragma once

#include "host/tree/tree.hpp"

namespace gracetree::host {

class Door {
 public:
  Door(TrackingHeader& header, const Tree& tree) : header_(header), tree_(tree) {}

  static constexpr std::uint64_t encode(Membership membership) {
    return membership.note << kNoteShift | static_cast<std::uint64_t>(membership.state) << kStateShift |
           (membership.admits_readers() ? 0 : kClosed);
  }

  static constexpr Membership decode(std::uint64_t word) {
    return {static_cast<Membership::State>(word % bit(kNoteShift) >> kStateShift), word >> kNoteShift};
  }

  Membership membership() const noexcept { return decode(header_.membership.load()); }
  // Acquire: pairs with change(), so that an admitted reader sees all that was applied before the join.
  bool open() const noexcept { return (header_.membership.load(kAcquire) & kClosed) == 0; }

  // False if the word does not hold `expected`.
  bool change(Membership expected, Membership desired) noexcept {
    if (!swap_if(header_.membership, encode(expected), encode(desired))) return false;
    fence_after_swap();  // pairs with [C]
    if (const Ticket ticket = tree_.started().next(); !desired.admits_readers() && !tree_.start(ticket))
      tree_.pass_down(ticket);
    futex_signal(header_.membership_changed, kEveryone);
    return true;
  }

  // True once the door has been seen open, though it may have closed again since. False only if `limit` has
  // passed. Async-signal-safe.
  [[nodiscard]] bool wait(Duration limit) const noexcept {
    if (open()) return true;
    const Instant begin = now();
    for (std::uint32_t seen = header_.membership_changed; !open(); seen = header_.membership_changed) {
      const Duration left = limit - (now() - begin);
      if (left <= 0ns) return false;
      sleep(seen, left);
    }
    return true;
  }
  // The same, with no limit.
  void wait() const noexcept {
    for (std::uint32_t seen = header_.membership_changed; !open(); seen = header_.membership_changed)
      sleep(seen, kLookAgain);
  }

 private:
  static constexpr std::uint64_t kClosed = 1;
  static constexpr unsigned kStateShift = 1;
  static constexpr unsigned kNoteShift = 64 - Membership::kNoteBits;
  static constexpr Duration kLookAgain = 1s;  // the opener may be killed before it wakes anybody

  void sleep(std::uint32_t seen, Duration limit) const noexcept {
    const int error = errno;
    futex_wait(header_.membership_changed, seen, std::min(limit, kLookAgain));
    errno = error;
  }

  TrackingHeader& header_;
  const Tree& tree_;
};

}  // namespace gracetree::host
