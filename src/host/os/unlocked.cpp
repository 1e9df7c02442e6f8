#include "host/os/unlocked.hpp"

#include <sys/mman.h>

#include <cerrno>

namespace gracetree::host {

// A new mapping counts against the limit, but one that has been unlocked can grow past it.
std::byte* reserve_unlocked(std::size_t bytes) noexcept {
  void* const seed = mmap(nullptr, 1, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (seed == MAP_FAILED) return nullptr;
  void* const grown = munlock(seed, 1) == 0 ? mremap(seed, 1, bytes, MREMAP_MAYMOVE) : MAP_FAILED;
  if (grown != MAP_FAILED) return static_cast<std::byte*>(grown);
  const int error = errno;
  munmap(seed, 1);
  errno = error;
  return nullptr;
}

}  // namespace gracetree::host
