// The flags with which a coordinator runs etcd.
#pragma once

#include <map>

#include "cluster/store/etcd/release.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster::etcd {

std::string peer_url(const Member& member);

struct Launch {
  enum class Mode : std::uint8_t {
    kFound,     ///< A new cluster of one.
    kAlone,     ///< A cluster of one, from a folder of any cluster.
    kMember,    ///< From its folder, or with an empty one as a learner among `cluster`.
    kOutbound,  ///< From its folder, at a peer port that nobody knows. Snapshots come only to that port.
  };
  Mode mode = Mode::kMember;
  std::filesystem::path folder;
  std::map<std::string, std::string> cluster;  ///< Names and peer URLs. Empty means this coordinator alone.
};

/// The copy of ca.crt that the running etcd has read. etcd reads its own certificate at each handshake, but
/// its authorities only as it starts.
std::filesystem::path trusted_by_etcd(const Config& config, MemberIndex self);
/// The copy of this coordinator's certificate and key that etcd uses.
std::filesystem::path shown_by_etcd(const Config& config, MemberIndex self);
/// Where etcd listens for its own agent's writes. etcd runs in that folder, since it takes no path here.
std::filesystem::path write_socket(const Config& config, MemberIndex self);

std::vector<std::string> command_line(const Config& config, MemberIndex self, Release release,
                                      const Launch& launch);

}  // namespace gracetree::cluster::etcd
