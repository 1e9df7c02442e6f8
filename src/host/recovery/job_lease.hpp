// A repeatable job that one housekeeper at a time should do, among any number in any process.
//
// The lease only saves work. Two holders at once are harmless, and a holder that is paused or killed is
// replaced by the next summon() after its lease runs out.
#pragma once

#include <utility>

#include "host/os/atomics.hpp"
#include "host/os/os.hpp"

namespace gracetree::host {

class JobLease {
 public:
  using Token = std::uint64_t;

  // Sequentially consistent: pairs with resign(). Either the caller sees the job vacant, or the last
  // holder sees the work that the caller added before its own fence.
  bool vacant() const noexcept { return lease_.load() == 0; }

  // Makes sure that somebody will do the job soon. False if a housekeeper is needed and none was waiting.
  bool summon(Instant time) noexcept {
    const Token lease = lease_.load();
    if (lease > stamp(time) || !swap_if(lease_, lease, stamp(time + kSlack) | kSummoned)) return true;
    return futex_signal(standby_, 1) > 0;
  }

  // Also ends the holder's pause.
  void summon_now(Instant time) noexcept {
    if (vacant()) {
      summon(time);
    } else {
      futex_signal(pause_, 1);
    }
  }

  // After summon(): ends the holder's pause. If it is in none it may be dead, and another is called in.
  void insist(Instant time) noexcept {
    if (futex_signal(pause_, 1) > 0) return;
    const Token lease = lease_.load();
    if ((lease & kSummoned) == 0 && swap_if(lease_, lease, stamp(time + kSlack) | kSummoned))
      futex_signal(standby_, 1);
  }

  // Whether the job has been summoned, or its holder is overdue.
  bool wanted(Instant time) const noexcept { return is_wanted(lease_.load(), time); }

  // Takes the job if it is wanted.
  bool take(Token& mine, Instant time) noexcept {
    mine = lease_.load();
    return is_wanted(mine, time) && renew(mine, time);
  }

  // Promises to do the job again by `next`. False if another has taken over.
  bool renew(Token& mine, Instant next) noexcept {
    const Token before = std::exchange(mine, stamp(next + kSlack));
    return swap_if(lease_, before, mine);
  }

  // The caller must look for work once more afterwards, and summon() if it finds any.
  void resign(Token mine) noexcept {
    swap_if(lease_, mine, 0);
    fence_after_swap();  // pairs with the fence before vacant() or summon()
  }

  Futex& standby() noexcept { return standby_; }
  Futex& pause() noexcept { return pause_; }

 private:
  static constexpr Duration kSlack = 5ms;
  static constexpr Token kSummoned = 1;
  static Token stamp(Instant time) noexcept {
    return static_cast<Token>(time.time_since_epoch().count()) << 1;
  }
  static bool is_wanted(Token lease, Instant time) noexcept {
    return (lease & kSummoned) != 0 || (lease != 0 && lease < stamp(time));
  }

  Word lease_;
  Futex standby_;
  Futex pause_;
};

}  // namespace gracetree::host
