// An earlier release's log looks sound if SQLite's write-ahead log was deleted, put back or cut at a commit.
// Only what the lost commits have left elsewhere tells. No kill or power loss leaves any of these traces.
#pragma once

#include "cluster/store/store.hpp"

namespace gracetree::cluster::lone {

/// Describes something on this machine that is ahead of the log in `database`, and changes no file. Damage
/// counts as no trace.
std::optional<std::string> find_later_trace(const Config& config, const std::filesystem::path& database);

}  // namespace gracetree::cluster::lone
