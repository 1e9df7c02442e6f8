#include "host/segment/mapping_record.hpp"

#include <array>
#include <span>

#include "gracetree/types.hpp"
#include "host/os/atomics.hpp"

namespace gracetree::host {
namespace {

struct Listed {
  std::atomic<bool> taken;
  std::atomic<std::uintptr_t> base;  // not 0 only while the rest is true of it
  Word device;
  Word inode;
};

constinit std::array<Listed, MappingRecord::kMostMappings> listed{};
constinit Word ever_used{0};

}  // namespace

MappingRecord::MappingRecord(FileId file, const std::byte* base) {
  while (listed[index_].taken.exchange(true)) {
    if (++index_ == kMostMappings)
      throw Error("this process already has 4,096 handles of named domains open");
  }
  listed[index_].device = file.device;
  listed[index_].inode = file.inode;
  listed[index_].base = reinterpret_cast<std::uintptr_t>(base);
  raise(ever_used, index_ + 1);
}

MappingRecord::~MappingRecord() {
  listed[index_].base = 0;
  listed[index_].taken = false;
}

std::optional<std::size_t> MappingRecord::offset_in(FileId file, std::size_t bytes,
                                                    const void* address) noexcept {
  for (const Listed& mapping : std::span(listed).first(ever_used)) {
    const std::uintptr_t base = mapping.base;
    const std::size_t offset = reinterpret_cast<std::uintptr_t>(address) - base;
    // The base is read again, since the entry may have passed to another mapping meanwhile.
    if (base != 0 && offset < bytes && FileId{mapping.device, mapping.inode} == file && mapping.base == base)
      return offset;
  }
  return std::nullopt;
}

}  // namespace gracetree::host
