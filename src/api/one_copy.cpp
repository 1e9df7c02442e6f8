// Finding the first copy of this library in the process.
// Each has a note that points to its DefaultDomain.
#include <atomic>

#include "api/default_domain.hpp"
#include "gracetree/rcu.hpp"
#include "host/os/loader.hpp"

// Name size, descriptor size, kNoteType, name, and the distance from the descriptor to the DefaultDomain.
asm(R"(
  .pushsection .note.gracetree, "a", %note
  .balign 4
  .long 10, 4, 3
  .asciz "gracetree"
  .balign 4
  .long gracetree_own_default_domain - .
  .popsection
)");

namespace gracetree::compat {
namespace {

constexpr unsigned kNoteType = 3;

constinit std::atomic<const DefaultDomain*> first_copy{nullptr};

// At load time, since the loader's lock could be held across a fork() later.
[[gnu::constructor(101)]] void find_first_copy() noexcept {
  const auto* found = static_cast<const DefaultDomain*>(host::first_noted(kNoteType));
  if (found == nullptr) found = &gracetree_own_default_domain;
  first_copy.store(found, std::memory_order_release);
  host::keep_loaded(found);
  host::keep_loaded(&first_copy);
}

}  // namespace

const DefaultDomain& default_domain() noexcept {
  if (first_copy.load(std::memory_order_acquire) == nullptr) [[unlikely]]
    find_first_copy();
  return *first_copy.load(std::memory_order_acquire);
}

bool keep_loaded(const void* address) noexcept {
  host::keep_loaded(address);
  return true;
}

}  // namespace gracetree::compat
