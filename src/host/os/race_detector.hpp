// Tells ThreadSanitizer of the order that the library makes, when only the program was compiled for it.
// A library that was itself compiled for a sanitizer says nothing, so that its own order is checked.
//
// The program's own code shows a slot's load. The library adds:
//   - a release of the slot before each swap;
//   - note_done() when a section ends, and when a block is retired, dropped or has been handled;
//   - note_all_done() when a grace period or a barrier is seen to be over, and before a block is handed out.
// Nothing is ordered after a section that is still open, so an early free is still reported.
#pragma once

#include <unistd.h>

// NOLINTBEGIN(bugprone-reserved-identifier): the sanitizer's names
extern "C" [[gnu::weak]] void __tsan_acquire(void* address);
extern "C" [[gnu::weak]] void __tsan_release(void* address);
// NOLINTEND(bugprone-reserved-identifier)

namespace gracetree::host {

inline bool detecting_races() noexcept {
#ifdef GRACETREE_SANITIZED
  return false;
#else
  return __tsan_acquire != nullptr;
#endif
}

// What a thread did before note_release() precedes what any does after a later note_acquire() of the address.
inline void note_release(void* address) noexcept {
  if (detecting_races()) [[unlikely]]
    __tsan_release(address);
}
inline void note_acquire(void* address) noexcept {
  if (detecting_races()) [[unlikely]]
    __tsan_acquire(address);
}

// The address is the same in every copy of the library and for every mapping of a domain.
inline void note_done() noexcept { note_release(static_cast<void*>(&environ)); }
inline void note_all_done() noexcept { note_acquire(static_cast<void*>(&environ)); }

}  // namespace gracetree::host
