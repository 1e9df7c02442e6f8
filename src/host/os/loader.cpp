#include "host/os/loader.hpp"

#include <dlfcn.h>
#include <link.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

namespace gracetree::host {
namespace {

struct Note {
  ElfW(Nhdr) header;
  std::array<char, 12> name;
  std::int32_t distance;
};

struct Search {
  unsigned type;
  void* found = nullptr;
};

void* find_in(std::byte* at, const std::byte* end, std::size_t alignment, unsigned type) {
  const auto padded = [&](std::size_t bytes) { return (bytes + alignment - 1) / alignment * alignment; };
  while (at + sizeof(Note) <= end) {
    Note note{};
    std::memcpy(&note, at, sizeof note);
    if (note.header.n_namesz == 10 && note.header.n_type == type &&
        note.name == decltype(note.name){"gracetree"})
      return at + offsetof(Note, distance) + note.distance;
    at += padded(sizeof note.header + note.header.n_namesz) + padded(note.header.n_descsz);
  }
  return nullptr;
}

int find_in_object(dl_phdr_info* object, std::size_t /*size*/, void* argument) {
  Search& search = *static_cast<Search*>(argument);
  for (const ElfW(Phdr) & part : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (part.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    auto* notes = reinterpret_cast<std::byte*>(object->dlpi_addr + part.p_vaddr);
    search.found = find_in(notes, notes + part.p_memsz, part.p_align == 8 ? 8 : 4, search.type);
    if (search.found != nullptr) return 1;
  }
  return 0;
}

}  // namespace

void* first_noted(unsigned type) noexcept {
  Search search{type};
  dl_iterate_phdr(find_in_object, &search);
  return search.found;
}

// The program itself has no name here, and is never unloaded. dlopen() is looked up, since naming it makes
// the linker warn about every static program.
void keep_loaded(const void* address) noexcept {
  Dl_info symbol{};
  link_map* object = nullptr;
  if (dladdr1(address, &symbol, reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) == 0 ||
      object->l_name[0] == '\0')
    return;
  if (const auto open = reinterpret_cast<decltype(&dlopen)>(dlsym(RTLD_DEFAULT, "dlopen")))
    open(object->l_name, RTLD_LAZY | RTLD_NOLOAD | RTLD_NODELETE);
}

}  // namespace gracetree::host
