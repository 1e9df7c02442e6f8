// Hands a coordinator's sightings of members to its next agent on the same run of the kernel.
//
// The times are of the kernel's clock, so the file is of no use after a reboot, and is never flushed. It is
// written in place, and no entry spans two pages. So whatever a killed writer leaves is true, if older.
#pragma once

#include <map>

#include "cluster/io/files.hpp"
#include "cluster/protocol/types.hpp"

namespace gracetree::cluster {

/// Failures throw Error.
class SightingsFile {
 public:
  using Times = std::map<protocol::Incarnation, protocol::Time>;

  SightingsFile(const fs::path& folder, std::string_view boot);

  /// Empty if there is no file, or if another clock timed it.
  [[nodiscard]] Times read() const;
  void write(const Times& times);

 private:
  fs::path path_;
  std::string header_;  // Names the format and the clock.
  File file_;           // Stays open, so that a folder which is being emptied is not filled again.
};

}  // namespace gracetree::cluster
