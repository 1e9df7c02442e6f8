// When coordinators with empty disks may begin a log. See journal/founding-a-log.md.
//
// Revocations live with the log, so a second log under one authority would admit revoked keys. The step that
// makes an authority (`up` or `init`) therefore founds one log. The coordinators' first start only carries
// that out: within kFoundingPeriod, and unless a folder records that it has been done.
#pragma once

#include <chrono>
#include <optional>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// Bounds how long a copy of the files that `init` wrote can begin a log on new machines.
inline constexpr std::chrono::hours kFoundingPeriod{24};

/// An empty file in a coordinator's folder, made once it has a log.
inline constexpr const char* kHasLogFile = "has-log";

/// The file in a folder of certificates that says the same of the cluster.
std::string founded_file(const Config& config);

/// An alternative name for a new authority, which tells the coordinators where its key was made.
std::string name_of_issuing_folder(const Config& config);

/// Says why no log may be begun, and what to do, by the certificates and the folder of `member`.
std::optional<std::string> why_not_found_log(const Config& config, MemberIndex member);

/// Records that the cluster has a log: in the coordinator's folder, and in each folder of certificates that
/// this agent may write. Throws Error if the first fails.
void note_founded_log(const Config& config, MemberIndex coordinator);

}  // namespace gracetree::cluster
