// Which parts of a segment's mapping go into a core dump.
//
// A debugger shows false values for whatever a core leaves out. But the kernel fills every hole that it
// dumps, and a mapping has gigabytes of those. So the core gets the two ends of the heap that are in use,
// each up to a limit, and the records that follow the heap.
//
// That splits the mapping, which a bare mlockall() would then fill; see Segment::stop_locking_early(). So
// nothing is done while `ulimit -c` is 0.
#pragma once

#include <span>

#include "host/os/atomics.hpp"

namespace gracetree::host {

class CoreDump {
 public:
  // The heap lies in the mapping, and the kernel has been told to dump none of that.
  CoreDump(std::span<std::byte> mapping, std::span<std::byte> heap, std::uint64_t limit, bool is_named)
      : mapping_(mapping), heap_(heap), limit_(limit), is_named_(is_named) {}

  // Adds what has come into use at the heap's bottom and top. Any thread may call it.
  void follow(std::uint64_t bottom_bytes, std::uint64_t top_bytes) noexcept;

 private:
  std::span<std::byte> mapping_;
  std::span<std::byte> heap_;
  std::uint64_t limit_;
  bool is_named_;
  Word bottom_{0};  // the bytes of the heap that are marked
  Word top_{0};
};

}  // namespace gracetree::host
