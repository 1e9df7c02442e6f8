// Changes the hosts of a cluster file, and leaves the rest of its text as the operator wrote it.
#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// The member's table, as Config::save writes it.
std::string table_of(const Member& member);

/// Takes the hosts named `dropped` out of the file, and appends `added`, which have ids, in place of any with
/// their names. Every other host keeps its id. Throws Error, having changed nothing, if the result would not
/// be a valid cluster file.
void edit_hosts(const std::filesystem::path& file, std::span<const std::string> dropped,
                std::span<const Member> added);

/// Changes only that host's address, if the file lists the host. Throws as edit_hosts() does.
void edit_address(const std::filesystem::path& file, std::string_view name, const std::string& address);

/// As edit_hosts(). The hosts keep their ids.
void edit_coordinators(const std::filesystem::path& file, std::span<const std::string> dropped,
                       std::span<const Member> added);

}  // namespace gracetree::cluster
