#include "cluster/store/etcd/command_line.hpp"

#include <fmt/format.h>

#include "cluster/io/address.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {
namespace {

std::string url(const std::string& address, std::uint16_t port) {
  return fmt::format("https://{}:{}", is_ipv6(address) ? "[" + address + "]" : address, port);
}

}  // namespace

std::string peer_url(const Config& config, MemberIndex member) {
  return url(config.members[member].address, config.members[member].etcd_peer_port);
}

std::vector<std::string> command_line(const Config& config, MemberIndex self,
                                      const std::filesystem::path& folder, const std::string& initial_cluster,
                                      const char* mode) {
  const auto& member = config.members[self];
  const auto listen = listen_address(member.address).to_string();
  std::vector<std::string> arguments{
      config.etcd_program, mode, "--name=" + member.name, "--data-dir=" + folder.string(),
      "--initial-cluster=" + initial_cluster, fmt::format("--initial-cluster-token={:x}", random_id()),
      "--listen-client-urls=" + url(listen, member.etcd_client_port),
      "--advertise-client-urls=" + url(member.address, member.etcd_client_port),
      "--listen-peer-urls=" + url(listen, member.etcd_peer_port),
      "--initial-advertise-peer-urls=" + peer_url(config, self), "--pre-vote=true", "--heartbeat-interval=50",
      "--election-timeout=400",
      "--strict-reconfig-check=false",  // It forbids changes for 5 s after any member connects.
      "--enable-v2=false", "--enable-grpc-gateway=false", "--auto-compaction-mode=periodic",
      "--auto-compaction-retention=250ms",          // A restart copies what has not been compacted.
      "--experimental-compaction-batch-limit=100",  // Writes wait for each batch.
      "--experimental-backend-bbolt-freelist-type=map",
      "--snapshot-count=64",  // A restart replays the entries since the last snapshot.
      "--max-wals=1", "--max-snapshots=2", "--max-request-bytes=33554432",
      // The root bounds the log. A quota would also refuse the writes that trim it.
      "--quota-backend-bytes=-1", "--logger=zap", "--log-level=warn"};
  const auto credentials = config.credentials_of(self);
  for (const std::string link : {"--", "--peer-"}) {
    arguments.push_back(link + "client-cert-auth=true");
    arguments.push_back(link + "trusted-ca-file=" + credentials.authority.string());
    arguments.push_back(link + "cert-file=" + credentials.certificate.string());
    arguments.push_back(link + "key-file=" + credentials.key.string());
  }
  // The certificate is still verified; only its match with the source address is not.
  arguments.emplace_back("--experimental-peer-skip-client-san-verification=true");
  return arguments;
}

}  // namespace gracetree::cluster::etcd
