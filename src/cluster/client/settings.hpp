// Reads and changes the cluster's settings by their version, which counts the changes in the log.
#pragma once

#include "cluster/client/session.hpp"

namespace gracetree::cluster {

/// A root that has been replaced goes on answering for a moment, so the store must confirm this one.
Status confirmed_status(Session& session, std::chrono::steady_clock::time_point deadline);

enum class SetOutcome : std::uint8_t {
  kSet,           ///< The key had the value at some moment of the call.
  kOtherVersion,  ///< This call has logged nothing, and never will.
  kUnknown,       ///< The value may have been logged. If so, a later one has replaced it.
};
inline constexpr const char* kSettingIsUnknown =
    "the setting may have been made, but others have changed the settings since, and it has another value "
    "now; see `gracetree settings get`";

/// Logs the value if the settings are still at `version`. It logs an unchanged value too, so that no other
/// request for this version can follow.
SetOutcome set_at_version(Session& session, std::string_view key, std::string_view value,
                          std::uint64_t version, std::chrono::steady_clock::time_point deadline);

}  // namespace gracetree::cluster
