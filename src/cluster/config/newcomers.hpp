// What `host add` and `coordinators add` work out and write on the operator's machine.
#pragma once

#include "cluster/io/known_coordinators.hpp"

namespace gracetree::cluster {

/// Each line is NAME ADDRESS [PORT] [SITE], and # begins a comment. Throws Error, naming the line at fault.
std::vector<Member> parse_newcomers(std::string_view text);

/// Gives each of `hosts` a domain, and a port if it has none. Throws Error unless they fit beside the members
/// of `config`. A host that is there from an earlier `host add` is left for the root to judge.
void complete_newcomers(const Config& config, std::span<Member> hosts);

/// The same for a coordinator, whose etcd takes the two ports after its own.
void complete_coordinator(const Config& config, Member& newcomer);

/// Makes the folder for write_newcomers(). Throws Error if it has another cluster's files.
void prepare_folder(const Config& config, const std::filesystem::path& out);

/// Issues the certificates of hosts that have their ids. Then `out` gets those, and a cluster file with these
/// hosts and the `coordinators`, which `config` may be too old to have. `source` is where that was read from.
void write_newcomers(const Config& config, const CoordinatorList& coordinators,
                     const std::filesystem::path& source, std::span<const Member> hosts,
                     const std::filesystem::path& out);

}  // namespace gracetree::cluster
