// Reads and changes the cluster's settings by their version, which counts the changes in the log.
#pragma once

#include "cluster/client/session.hpp"

namespace gracetree::cluster {

/// A root that has been replaced goes on answering for a moment, so the store must confirm this one.
Status confirmed_status(Session& session, std::chrono::steady_clock::time_point deadline);

/// Logs the value if the settings are still at `version`, and returns whether the key then has that value.
/// It logs an unchanged value too, so that no other request for this version can follow.
bool set_at_version(Session& session, std::string_view key, std::string_view value, std::uint64_t version,
                    std::chrono::steady_clock::time_point deadline);

}  // namespace gracetree::cluster
