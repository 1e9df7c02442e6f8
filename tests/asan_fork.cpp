// Linked into every test that is built with AddressSanitizer. Before Clang 18 its runtime lets fork() copy a
// lock that another thread holds, and the child then hangs in malloc(). This holds those locks across fork().
#include <pthread.h>

// NOLINTBEGIN(bugprone-reserved-identifier): the runtime's own names
namespace __lsan {
void LockThreadRegistry();
void UnlockThreadRegistry();
void LockAllocator();
void UnlockAllocator();
}  // namespace __lsan
namespace __sanitizer {
void StackDepotLockAll();
void StackDepotUnlockAll();
}  // namespace __sanitizer
// NOLINTEND(bugprone-reserved-identifier)

namespace {

void lock() {
  __lsan::LockThreadRegistry();
  __lsan::LockAllocator();
  __sanitizer::StackDepotLockAll();
}

void unlock() {
  __sanitizer::StackDepotUnlockAll();
  __lsan::UnlockAllocator();
  __lsan::UnlockThreadRegistry();
}

// Registered first, so that other fork handlers run outside these locks and may allocate.
[[gnu::constructor(101)]] void hold_locks_across_fork() { pthread_atfork(lock, unlock, unlock); }

}  // namespace
