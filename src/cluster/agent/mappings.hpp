// Which processes have a domain mapped, and the means to stop a fenced incarnation's readers.
#pragma once

#include <string>

#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// The device and inode of the domain's file, as /proc writes them. Throws Error if they cannot be read.
std::string segment_of(const Domain& domain);

/// Notices that a domain's name has been removed, or given to another file. It watches only a domain that has
/// that name in the default directory to begin with.
class SegmentName {
 public:
  SegmentName(const Domain& domain, std::string_view name);

  /// A call that fails changes nothing.
  void look();
  [[nodiscard]] bool removed() const { return removed_; }

 private:
  std::string path_;
  std::uint64_t inode_ = 0;
  bool removed_ = false;
};

/// Kills every other process that has a reader busy or in a section, and returns how many. A process is known
/// by its pid namespace, its number there, and its mapping of the domain. One that this process cannot see is
/// left running, and stays in Domain::readers().
std::size_t kill_readers(const Domain& domain);

}  // namespace gracetree::cluster
