// The files of a member's first start belong to the user who made it, and keep every other user out.
#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// Throws Error if root is about to make a member's folder in what is plainly another user's cluster: that
/// user owns the cluster file and `state_directory`, or, on loopback, the folder in which that would be made.
void refuse_first_start_as_root(const Config& config, const std::filesystem::path& file, MemberIndex member);

}  // namespace gracetree::cluster
