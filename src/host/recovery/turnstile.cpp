// The word holds a pid namespace in bits 63..32, a thread in 31..10, a count of attempts in 9..1, and in bit
// 0 whether that thread has passed. Until it has, anyone may displace it. PlaceRecord::joiner_process has a
// tag of that word in bits 63..32, and the thread's ProcessToken, or 0, below.
#include "host/recovery/turnstile.hpp"

#include <linux/futex.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>

#include "host/os/steps.hpp"

namespace gracetree::host {
namespace {

constexpr std::uint64_t kPassed = 1;
constexpr std::uint64_t kOneAttempt = 2;
constexpr std::uint64_t kAttempts = 0x3FE;
constexpr int kThreadShift = 10;
constexpr int kSpaceShift = 32;
constexpr unsigned kTagShift = 32;
// A mark still, to glibc and to sanitizers, but not one that the kernel makes.
constexpr int kOldMark = FUTEX_OWNER_DIED | FUTEX_TID_MASK;

// For one that died before it locked or after it unlocked, and so left no mark. A signal number of 0 wakes
// nobody.
bool is_gone(std::uint64_t word, std::uint64_t id_space) {
  const auto thread = static_cast<pid_t>(static_cast<std::uint32_t>(word) >> kThreadShift);
  return id_space != 0 && word >> kSpaceShift == id_space &&
         (thread == gettid() || (kill(thread, 0) != 0 && errno == ESRCH));
}

// Namespaces' numbers differ in their low bits, as those counts do, so they are spread first.
std::uint64_t tag_of(std::uint64_t word) {
  return ((word | kPassed) ^ (word >> kSpaceShift) * 0x9e3779b1) << kTagShift;
}

// An exec gives the first thread's id to the new program, and another namespace's ids mean nothing here.
bool process_has_ended(std::uint64_t word, const PlaceRecord& place, const ProcessLock& process) {
  const std::uint64_t token = place.joiner_process.load() ^ tag_of(word);
  return token != 0 && token < bit(kTagShift) && process.has_ended(ProcessToken{token});
}

// False if this thread has been displaced. The swap keeps such a thread from writing late.
bool record_process(const Presence& presence, std::uint64_t own, PlaceRecord& place, ProcessToken token) {
  const auto number = static_cast<std::uint64_t>(token);
  for (;;) {
    const std::uint64_t earlier = place.joiner_process.load();
    if (presence.turnstile.load() != own) return false;
    if (swap_if(place.joiner_process, earlier, tag_of(own) | (number < bit(kTagShift) ? number : 0)))
      return true;
  }
}

}  // namespace

bool pass_turnstile(Presence& presence, PlaceRecord& place, std::uint64_t id_space,
                    const ProcessLock& process) noexcept {
  const std::uint64_t found = presence.turnstile.load();
  const auto marked = [&] { return lock_word(presence).load() == FUTEX_OWNER_DIED; };
  if ((found & kPassed) != 0 && !marked() && !is_gone(found, id_space) &&
      !process_has_ended(found, place, process))
    return false;
  const std::uint64_t own = id_space << kSpaceShift | static_cast<std::uint64_t>(gettid()) << kThreadShift |
                            ((found + kOneAttempt) & kAttempts);
  if (!swap_if(presence.turnstile, found, own)) return false;
  step("turnstile.taken");
  // From here on a fresh mark must mean that this thread has died.
  int mark = FUTEX_OWNER_DIED;
  lock_word(presence).compare_exchange_strong(mark, kOldMark);
  if (!record_process(presence, own, place, process.token()) ||
      !swap_if(presence.turnstile, own, own | kPassed))
    return false;
  step("turnstile.passed");
  // This thread is alone, so whoever holds the mutex is dead.
  if (int holder = lock_word(presence).load(); holder != 0 && (holder & FUTEX_OWNER_DIED) == 0)
    lock_word(presence).compare_exchange_strong(holder, kOldMark);
  return true;
}

void open_turnstile(Presence& presence) noexcept {
  step("turnstile.opening");
  presence.turnstile.fetch_and(kAttempts);
}

}  // namespace gracetree::host
