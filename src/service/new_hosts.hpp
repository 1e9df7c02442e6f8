// Adds hosts to a running cluster, where ca.key is.
#pragma once

#include <functional>
#include <map>

#include "gracetree/cluster_config.hpp"

namespace gracetree::service {

// Gives the hosts their ids and ports, and writes their files to `out`. It throws, and calls `before_asking`,
// as cluster::RosterClient does.
void add_hosts(const std::filesystem::path& cluster_file, std::span<cluster::Member> hosts,
               const std::filesystem::path& out, std::chrono::milliseconds timeout,
               const std::function<void()>& before_asking = {});

// By their paths within the folder.
using HostFiles = std::map<std::string, std::string>;

// The same for an operator on another machine. It also lists the hosts in the cluster file. A refusal is
// InputError.
HostFiles add_hosts_for_another(const std::filesystem::path& cluster_file, std::span<cluster::Member> hosts,
                                std::chrono::milliseconds timeout,
                                const std::function<void()>& before_asking);
// On that machine.
void write_host_files(const HostFiles& files, std::span<const cluster::Member> hosts,
                      const std::filesystem::path& out);

}  // namespace gracetree::service
