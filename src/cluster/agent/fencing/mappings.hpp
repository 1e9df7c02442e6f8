// Which processes have a domain mapped, and the means to stop a fenced incarnation's readers.
#pragma once

#include <string>

#include "cluster/io/files.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cluster {

/// The device and inode of the domain's file, as /proc writes them. Throws Error if they cannot be read.
std::string segment_of(const Domain& domain);

/// The directory in which the domain's file was made or opened. Throws Error if that cannot be read.
std::filesystem::path directory_of(const Domain& domain);

/// The names in `directory` of the file that `segment` describes. Throws Error if a call fails.
std::vector<std::string> names_of(const std::string& segment, const std::filesystem::path& directory);

/// Shows that an agent is using a domain, to every process that could open it, for as long as this lives.
class AgentLock {
 public:
  /// Nothing if another agent has the domain. One that has just died gets a moment to let go.
  static std::optional<AgentLock> take(const Domain& domain);
  /// As take() would find, but changes nothing.
  static bool is_held(const Domain& domain);

 private:
  /// Runs `is_free` on the domain's file until it succeeds, or that moment is over.
  static std::optional<AgentLock> await(const Domain& domain, bool (*is_free)(const File& file));

  File file_;  // Closed if the domain has no name, which keeps every other agent out.
};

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
