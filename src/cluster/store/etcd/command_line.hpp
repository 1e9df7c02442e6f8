// The flags with which a coordinator runs etcd.
#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

std::string peer_url(const Config& config, MemberIndex member);

/// `mode` is the flag that says whether it founds a cluster, joins one or restarts alone.
std::vector<std::string> command_line(const Config& config, MemberIndex self,
                                      const std::filesystem::path& folder, const std::string& initial_cluster,
                                      const char* mode);

}  // namespace gracetree::cluster::etcd
