// Where the relative paths of a cluster file lead, when the file may be reached through symbolic links.
#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// Makes the paths of `config`, which was read from `file`, absolute. They start from the folder of the file
/// itself, unless what they name is beside a link to it, where release 0.4.0 looked. Throws Error if the
/// cluster has data in two such places.
void resolve_paths(Config& config, const std::filesystem::path& file);

/// Throws Error if `file` is a link to nothing. Its disk may only be unmounted, so no cluster is made there.
void refuse_broken_link(const std::filesystem::path& file);

}  // namespace gracetree::cluster
