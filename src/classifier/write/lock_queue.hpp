// What the writers that wait for a table's writer lock tell each other, so that thousands of them cost its
// holder no more than two do.
//
// Waiters poll, since a waiter that had to be woken would depend on a thread that may be paused. They book
// their looks, which bounds the rate of all looks together. They share what they have seen of the holder, so
// that a paused one is found as soon behind a long queue as behind a short one. One of them then passes it.
//
// All of this is advice, and runs out by itself: a waiter that is paused or killed leaves nothing to clear.
#pragma once

#include <algorithm>

#include "host/os/atomics.hpp"
#include "host/os/clock.hpp"

namespace gracetree::classifier {

class LockQueue {
 public:
  static constexpr host::Duration kLookGap = std::chrono::microseconds(10);

  // Books a look at the lock, and returns how long to wait for it.
  host::Duration book_look(host::Instant now) noexcept {
    host::Instant booked = booked_until_.load(host::kRelaxed);
    host::Instant own;
    do {
      own = booked > now && booked - now < kLongestQueue ? booked : now;
    } while (!booked_until_.compare_exchange_weak(booked, own + kLookGap, host::kRelaxed));
    return own - now;
  }

  // The caller has seen the holder stand at `progress` from `since` until `now`. Returns how much longer it
  // must stand to reach `limit`. At zero the caller is to pass it, and the time starts again for the others.
  host::Duration time_to_pass(std::uint64_t progress, host::Instant since, host::Instant now,
                              host::Duration limit) noexcept {
    std::uint64_t found = standing_.load(host::kRelaxed);
    if ((found ^ progress) % host::bit(kProgressBits) != 0)
      standing_.store(found = standing(progress, since), host::kRelaxed);
    const host::Duration stood{static_cast<std::int64_t>(standing(progress, now) - found) >> kProgressBits};
    if (std::chrono::abs(stood) < limit) return limit - stood;
    return host::swap_if(standing_, found, standing(progress, now)) ? host::Duration{} : limit;
  }

 private:
  // Longer than all of a domain's processors can book. A later time is that of another boot.
  static constexpr host::Duration kLongestQueue = std::chrono::seconds(1);
  static constexpr unsigned kProgressBits = 20;

  static std::uint64_t standing(std::uint64_t progress, host::Instant since) {
    return static_cast<std::uint64_t>(since.time_since_epoch().count()) << kProgressBits |
           progress % host::bit(kProgressBits);
  }

  std::atomic<host::Instant> booked_until_;
  host::Word standing_;  // since when, in bits 63..20, the holder's progress has had the hash below
};

}  // namespace gracetree::classifier
