// The word holds a pid namespace in bits 63..32, a thread in 31..10, a turn in 9..1, and in bit 0 whether
// that thread has passed. Until it has, anyone may take its turn.
#include "host/recovery/turnstile.hpp"

#include <linux/futex.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "host/os/steps.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint64_t kPassed = 1;
constexpr std::uint64_t kOneTurn = 2;
constexpr std::uint64_t kTurns = 0x3FE;
constexpr int kThreadShift = 10;
constexpr int kSpaceShift = 32;
// A mark still, to glibc and to sanitizers, but not one that the kernel makes.
constexpr int kOldMark = FUTEX_OWNER_DIED | FUTEX_TID_MASK;

// For one that died before it locked or after it unlocked, and so left no mark. A signal number of 0 wakes
// nobody.
bool is_gone(std::uint64_t word, std::uint64_t id_space) {
  const auto thread = static_cast<pid_t>(static_cast<std::uint32_t>(word) >> kThreadShift);
  return id_space != 0 && word >> kSpaceShift == id_space &&
         (thread == gettid() || (kill(thread, 0) != 0 && errno == ESRCH));
}

}  // namespace

bool pass_turnstile(Presence& presence, std::uint64_t id_space) noexcept {
  const std::uint64_t found = presence.turnstile.load();
  const auto marked = [&] { return lock_word(presence).load() == FUTEX_OWNER_DIED; };
  if ((found & kPassed) != 0 && !marked() && !is_gone(found, id_space)) return false;
  const std::uint64_t own = id_space << kSpaceShift | static_cast<std::uint64_t>(gettid()) << kThreadShift |
                            ((found + kOneTurn) & kTurns);
  if (!swap_if(presence.turnstile, found, own)) return false;
  step("turnstile.taken");
  // From here on a fresh mark must mean that this thread has died.
  int mark = FUTEX_OWNER_DIED;
  lock_word(presence).compare_exchange_strong(mark, kOldMark);
  if (!swap_if(presence.turnstile, own, own | kPassed)) return false;
  step("turnstile.passed");
  return true;
}

void open_turnstile(Presence& presence) noexcept {
  step("turnstile.opening");
  presence.turnstile.fetch_and(kTurns);
}

}  // namespace gracetree::host
