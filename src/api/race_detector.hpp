// Tells ThreadSanitizer of the order that the library makes, when only the program was compiled for it.
// A library that was itself compiled for a sanitizer says nothing, so that its own order is checked.
#pragma once

// NOLINTBEGIN(bugprone-reserved-identifier): the sanitizer's names
extern "C" [[gnu::weak]] void __tsan_acquire(void* address);
extern "C" [[gnu::weak]] void __tsan_release(void* address);
// NOLINTEND(bugprone-reserved-identifier)

namespace gracetree::compat {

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

}  // namespace gracetree::compat
