#include "host/os/library_copies.hpp"

#include <atomic>

#include "host/os/loader.hpp"

namespace gracetree::host {

using CopyList = std::atomic<const LibraryCopy*>;

extern "C" {
[[gnu::visibility("hidden"), gnu::used]] constinit CopyList gracetree_own_copy_list{nullptr};
}

// Name size, descriptor size, kNoteType, name and descriptor; see first_noted().
asm(R"(
  .pushsection .note.gracetree, "a", %note
  .balign 4
  .long 10, 4, 512
  .asciz "gracetree"
  .balign 4
  .long gracetree_own_copy_list - .
  .popsection
)");

namespace {

constexpr unsigned kNoteType = 512;

constinit std::atomic<CopyList*> first_copy_list{&gracetree_own_copy_list};

}  // namespace

void add_library_copy(LibraryCopy& own) noexcept {
  if (auto* found = static_cast<CopyList*>(first_noted(kNoteType))) first_copy_list = found;
  CopyList& list = *first_copy_list;
  keep_loaded(&list);
  keep_loaded(&own);
  own.older = list.load();
  while (!list.compare_exchange_weak(own.older, &own)) continue;
}

const LibraryCopy* newest_library_copy() noexcept { return first_copy_list.load()->load(); }

}  // namespace gracetree::host
