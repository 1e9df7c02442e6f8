// Where the relative paths of a cluster file lead, when the file may be reached through symbolic links.
//
// A link may be replaced or given another target, and the file may be named without it. So agents, `up` and
// `down` leave a signpost, a file with the way to the folder that has the data, in each other folder on the
// way to the file. They do the same for the certificates. It is no link, which copiers would follow.
// The folder that it leads to gets a file with the way back, by which an erasure finds every signpost.
#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

enum class Signposts : std::uint8_t { kOnlyFollow, kLeave };

/// Makes the paths of `config`, which was read from `file`, absolute. They start from the folder that `file`
/// names, unless what they name is further on the way to the file itself, or where a signpost leads. Throws
/// Error if the cluster has data in two such places.
void resolve_paths(Config& config, const std::filesystem::path& file, Signposts signposts);

/// What Config::load() does, which only follows signposts.
Config load_config(const std::filesystem::path& file, Signposts signposts);

/// Throws Error if the data is missing, though a signpost shows that there was some. Only for a whole
/// cluster: one member's folder may have been copied to a new machine.
void refuse_lost_data(const Config& config, const std::filesystem::path& file);
/// The same for the certificates, before any are issued.
void refuse_lost_certificates(const Config& config, const std::filesystem::path& file);
/// Throws Error if only a signpost would have a coordinator make its folder beside another coordinator's.
/// Their links may be meant to give each a disk of its own.
void refuse_shared_disk(const Config& config, const std::filesystem::path& file, MemberIndex member);

/// After an erasure: those on the way to `file`, and those of its other names that lead to what is gone.
void remove_signposts(const Config& config, const std::filesystem::path& file);

/// Throws Error if `file` is a link to nothing. Its disk may only be unmounted, so no cluster is made there.
void refuse_broken_link(const std::filesystem::path& file);

}  // namespace gracetree::cluster
