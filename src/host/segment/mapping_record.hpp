// Where this process has mapped each segment's file. Each Domain::open() maps it anew, so one slot can have
// several addresses, and a writer must record the slot's place in the file whichever it was given. Each
// handle also has its own closures, which a barrier and the cap must count together. The process has one
// list, however many copies of the library it has.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "host/os/atomics.hpp"

namespace gracetree::host {

struct FileId {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;

  bool operator==(const FileId&) const = default;
};

// Running totals of one handle's closures. The next handle in its place goes on from them.
struct ClosureTally {
  alignas(128) Word accepted;  // rounds of closures
  Word accepted_bytes;
  alignas(128) Word ran;  // every round with a lower number has returned
  Word ran_bytes;
  // While barriers wait, those with a lower number than they have asked for run even during exit().
  mutable Word barriers;
  mutable Word awaited;
  Word own_barriers;  // called through this handle. While there are any, handlers run even during exit()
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

  ClosureTally& tally() const noexcept { return tallies_[index_]; }
  // Visits the tallies of the file's other mappings, which stay readable for good.
  template <class Visit>
  void for_each_other(Visit visit) const {
    for (std::size_t index = next_other(0); index != kMostMappings; index = next_other(index + 1))
      visit(tallies_[index]);
  }

 private:
  std::size_t next_other(std::size_t from) const noexcept;

  FileId file_;
  ClosureTally* tallies_;
  std::size_t index_ = 0;
};

}  // namespace gracetree::host
