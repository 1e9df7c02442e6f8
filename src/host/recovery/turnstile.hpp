// Lets one thread at a time touch a place's robust mutex.
//
// If a thread is killed inside a lock or an unlock, the kernel marks the mutex if its holder has that
// thread's id. In another pid namespace a live holder can. So a thread passes the turnstile before it locks,
// and opens it only once it has unlocked.
#pragma once

#include "host/recovery/process_lock.hpp"

namespace gracetree::host {

// The kernel's robust-futex word is the first field of glibc's mutex.
inline std::atomic_ref<int> lock_word(Presence& presence) {
  return std::atomic_ref(presence.mutex.__data.__lock);
}

// False if another thread may be touching the mutex.
// If the last thread to pass died with the mutex locked, that is then marked, whether or not the kernel did
// so. `id_space` and `process` are the caller's.
bool pass_turnstile(Presence& presence, PlaceRecord& place, std::uint64_t id_space,
                    const ProcessLock& process) noexcept;
void open_turnstile(Presence& presence) noexcept;

}  // namespace gracetree::host
