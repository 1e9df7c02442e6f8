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

/// The hosts that no `host add` has admitted, with their ids. Only cluster files say where they belong.
std::vector<Member> first_hosts_in(const Config& config);

/// Adds those to a new coordinator's `file`, since as the root it runs fence_program only for a host that is
/// where the operator has listed it. They come from the operator's `config`, and then from the root's file,
/// in case `config` is that of an added host.
void add_first_hosts(const std::filesystem::path& file, const Config& config,
                     std::span<const Member> of_root);

}  // namespace gracetree::cluster
