// Marks for the instrumented build, which tests and counting benchmarks link. They vanish otherwise.
#pragma once

#include <atomic>

namespace gracetree::host {

// A `sample` is a read of one place. A `rest` is no access: it ends a housekeeper's patrol.
enum class Access { read, write, sample, rest };

#ifdef GRACETREE_INSTRUMENTED

inline std::atomic<void (*)(const char*)> step_hook{nullptr};
inline std::atomic<void (*)(const void*, Access)> access_hook{nullptr};

// A point in a crash-sensitive path at which a test may kill or pause the process.
inline void step(const char* name) noexcept {
  if (const auto hook = step_hook.load(std::memory_order_relaxed)) hook(name);
}

// An access to one of the tree's cache lines.
inline void touch(const void* address, Access access) noexcept {
  if (const auto hook = access_hook.load(std::memory_order_relaxed)) hook(address, access);
}

#else

inline void step(const char* /*name*/) noexcept {}
inline void touch(const void* /*address*/, Access /*access*/) noexcept {}

#endif

}  // namespace gracetree::host
