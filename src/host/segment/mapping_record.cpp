#include "host/segment/mapping_record.hpp"

#include <sys/mman.h>

#include <array>
#include <cerrno>
#include <span>

#include "host/os/errors.hpp"
#include "host/os/loader.hpp"

namespace gracetree::host {

// Other releases' copies share it, so a change here or in ClosureTally needs a new kNoteType.
struct MappingList {
  struct Entry {
    std::atomic<bool> taken;
    std::atomic<std::uintptr_t> base;  // not 0 only while the rest is true of it
    Word device;
    Word inode;
  };

  std::array<Entry, MappingRecord::kMostMappings> entries;
  Word ever_used;
  std::atomic<ClosureTally*>
      tallies;  // one for each entry. A child of fork() has no closures, and finds zeros
};

extern "C" {
[[gnu::visibility("hidden"), gnu::used]] constinit MappingList gracetree_own_mapping_list{};
}

// Name size, descriptor size, kNoteType, name and descriptor; see first_noted().
asm(R"(
  .pushsection .note.gracetree, "a", %note
  .balign 4
  .long 10, 4, 256
  .asciz "gracetree"
  .balign 4
  .long gracetree_own_mapping_list - .
  .popsection
)");

namespace {

constexpr unsigned kNoteType = 256;

constinit std::atomic<MappingList*> first_list{nullptr};

[[gnu::constructor(101)]] void find_first_list() noexcept {
  auto* found = static_cast<MappingList*>(first_noted(kNoteType));
  if (found == nullptr) found = &gracetree_own_mapping_list;
  keep_loaded(found);
  keep_loaded(&gracetree_own_mapping_list);  // this copy's threads may outlive its last handle
  first_list = found;
}

MappingList& list() noexcept {
  if (first_list.load() == nullptr) [[unlikely]]
    find_first_list();
  return *first_list.load();
}

ClosureTally* shared_tallies() {
  constexpr std::size_t kBytes = MappingRecord::kMostMappings * sizeof(ClosureTally);
  ClosureTally* found = list().tallies.load();
  if (found != nullptr) return found;
  void* fresh = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (fresh == MAP_FAILED) throw_errno("cannot list the mapping", errno);
  const bool wiped = madvise(fresh, kBytes, MADV_WIPEONFORK) == 0;
  const int error = errno;
  if (!wiped || !list().tallies.compare_exchange_strong(found, static_cast<ClosureTally*>(fresh)))
    munmap(fresh, kBytes);
  if (!wiped) throw_errno("cannot guard against fork", error);
  return list().tallies.load();
}

}  // namespace

MappingRecord::MappingRecord(FileId file, const std::byte* base) : file_(file), tallies_(shared_tallies()) {
  while (list().entries[index_].taken.exchange(true)) {
    if (++index_ == kMostMappings)
      throw Error("this process already has 4,096 handles of named domains open");
  }
  MappingList::Entry& entry = list().entries[index_];
  entry.device = file.device;
  entry.inode = file.inode;
  entry.base = reinterpret_cast<std::uintptr_t>(base);
  raise(list().ever_used, index_ + 1);
}

MappingRecord::~MappingRecord() {
  list().entries[index_].base = 0;
  list().entries[index_].taken = false;
}

std::size_t MappingRecord::next_other(std::size_t from) const noexcept {
  const MappingList& all = list();
  for (std::size_t index = from; index < all.ever_used; ++index) {
    const MappingList::Entry& entry = all.entries[index];
    if (index != index_ && entry.base != 0 && FileId{entry.device, entry.inode} == file_) return index;
  }
  return kMostMappings;
}

std::optional<std::size_t> MappingRecord::offset_in(FileId file, std::size_t bytes,
                                                    const void* address) noexcept {
  for (const MappingList::Entry& mapping : std::span(list().entries).first(list().ever_used)) {
    const std::uintptr_t base = mapping.base;
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(address) - base;
    // The base is read again, since the entry may have passed to another mapping meanwhile.
    if (base != 0 && offset < bytes && FileId{mapping.device, mapping.inode} == file && mapping.base == base)
      return offset;
  }
  return std::nullopt;
}

}  // namespace gracetree::host
