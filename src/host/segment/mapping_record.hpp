// Where this process has mapped each segment's file. Each Domain::open() maps it anew, so one slot can have
// several addresses, and a writer must record the slot's place in the file whichever it was given.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace gracetree::host {

struct FileId {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;

  bool operator==(const FileId&) const = default;
};

// Lists one mapping while it lives. No lock is taken, so a fork() may come at any time.
class MappingRecord {
 public:
  static constexpr std::size_t kMostMappings = 4096;

  // Throws Error at kMostMappings.
  MappingRecord(FileId file, const std::byte* base);
  ~MappingRecord();
  MappingRecord(const MappingRecord&) = delete;
  MappingRecord& operator=(const MappingRecord&) = delete;

  // The address's offset, if it is in the first `bytes` of any mapping of the file. That mapping must outlive
  // the call.
  static std::optional<std::size_t> offset_in(FileId file, std::size_t bytes, const void* address) noexcept;

 private:
  std::size_t index_ = 0;
};

}  // namespace gracetree::host
