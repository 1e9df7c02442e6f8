// Finding the first copy of this library in the process.
//
// Each copy has an ELF note that points to its DefaultDomain. Unlike a symbol, a note is visible under
// RTLD_LOCAL and behind a version script. The loader lists objects in the order in which they came, and an
// object with a copy is never unloaded, so every copy finds the same note first.
#include <link.h>

#include <atomic>
#include <cstring>
#include <span>

#include "api/default_domain.hpp"
#include "gracetree/rcu.hpp"
#include "host/os/loader.hpp"

// Name size, descriptor size, type, name, and the distance from the descriptor to the DefaultDomain.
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

struct Note {
  ElfW(Nhdr) header;
  std::array<char, 12> name;
  std::int32_t distance;
};

constinit std::atomic<const DefaultDomain*> first_copy{nullptr};

const DefaultDomain* find_in(const std::byte* at, const std::byte* end, std::size_t alignment) {
  const auto padded = [&](std::size_t bytes) { return (bytes + alignment - 1) / alignment * alignment; };
  while (at + sizeof(Note) <= end) {
    Note note{};
    std::memcpy(&note, at, sizeof note);
    if (note.header.n_namesz == 10 && note.header.n_type == 3 &&
        note.name == decltype(note.name){"gracetree"})
      return reinterpret_cast<const DefaultDomain*>(at + offsetof(Note, distance) + note.distance);
    at += padded(sizeof note.header + note.header.n_namesz) + padded(note.header.n_descsz);
  }
  return nullptr;
}

int find_in_object(dl_phdr_info* object, std::size_t /*size*/, void* result) {
  for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (part.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* notes = reinterpret_cast<const std::byte*>(object->dlpi_addr + part.p_vaddr);
    if (const DefaultDomain* found = find_in(notes, notes + part.p_memsz, part.p_align == 8 ? 8 : 4)) {
      *static_cast<const DefaultDomain**>(result) = found;
      return 1;
    }
  }
  return 0;
}

// At load time, since the loader's lock could be held across a fork() later.
[[gnu::constructor(101)]] void find_first_copy() noexcept {
  const DefaultDomain* found = &gracetree_own_default_domain;
  dl_iterate_phdr(find_in_object, static_cast<void*>(&found));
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
