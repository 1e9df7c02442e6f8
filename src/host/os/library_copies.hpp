// Asking every copy of this library in the process about the calling thread. Plugins that link it statically
// each have a copy, with thread-local state of its own.
#pragma once

#include <cstdint>

namespace gracetree::host {

// Other releases' copies share it, so a change here needs a new kNoteType.
struct LibraryCopy {
  // Whether the calling thread must not wait for the domain in this file.
  bool (*bars_wait)(std::uint64_t device, std::uint64_t inode) noexcept;
  // Whether it is one of this copy's threads that run that domain's frees, which a barrier waits for.
  bool (*runs_frees)(std::uint64_t device, std::uint64_t inode) noexcept;
  const LibraryCopy* older = nullptr;
};

// Once for each copy, at load time. The copy then stays loaded.
void add_library_copy(LibraryCopy& own) noexcept;
const LibraryCopy* newest_library_copy() noexcept;

}  // namespace gracetree::host
