// Starts and stops the members of a cluster as background processes of this machine.
#pragma once

#include <chrono>
#include <filesystem>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// Runs `program agent` for each member that is not running, and waits until every host has joined (or has
/// left) and every coordinator serves. On failure it throws Error, and leaves the members
/// running unless no coordinator is.
void start_members(const Config& config, const std::filesystem::path& file,
                   const std::filesystem::path& program, std::chrono::seconds timeout);

/// Stops those of `members` that run here, and returns how many there were.
std::size_t stop_members(const Config& config, std::vector<MemberIndex> members);

}  // namespace gracetree::cluster
