// Opening a segment of an earlier version.
//
// Each version keeps the arrays of the one before in place, so every Ref stays good, and adds its new records
// at the end: version 2 the larger actors, version 3 Holdings, and version 4 the Header, Tracking and the
// cores' records. So an upgrade lengthens the file, fills in the new records and then writes the version.
// Until that store it has done nothing that the old release could not have done itself, and can be killed and
// repeated. After it no old program opens the file, and the old header's room is cleared for the sentinels.
// Version 5 has the records of version 4, and only keeps out the programs that do not lock the domain's home.
#pragma once

#include "host/segment/segment.hpp"

namespace gracetree::host {

// The room of records that are no longer used.
inline constexpr std::size_t kOldHeaderBytes = 166400;
inline constexpr std::size_t kOldActorBytes = 896;
inline constexpr std::size_t kOldCoreBytes = 128;
inline constexpr std::size_t kOldEventBytes = 128;
inline constexpr std::size_t kVersion3CoreBytes = 1152;
std::size_t old_tree_bytes(const Shape& shape);
std::size_t version_3_tracking_bytes(const Shape& shape);

// Release 0.5.0 kept a count of uses in a second file, beside the segment.
void remove_old_side_file(const std::filesystem::path& segment);

}  // namespace gracetree::host
