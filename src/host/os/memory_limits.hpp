// The memory limits of the process's control groups. The kernel enforces one by killing a process, and not by
// failing a call, so whoever takes much memory has to look first.
#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "host/os/clock.hpp"

namespace gracetree::host {

class MemoryLimits {
 public:
  // Finds the groups that have a limit, or can be given one: the process's own, and those above it.
  MemoryLimits();

  // The bytes that can be taken while every group keeps a reserve. Cached files count as room, and so does a
  // group whose files cannot be read.
  std::uint64_t room() const noexcept;

  struct FileNames;

 private:
  struct Group {
    std::string folder;
    const FileNames* names;
  };

  std::vector<Group> groups_;
  mutable std::atomic<Instant>
      unlimited_until_{};  // no group had a limit, and none is read again before this
};

}  // namespace gracetree::host
