#include "cluster/store/etcd/command_line.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "cluster/config/certificates.hpp"
#include "cluster/io/address.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster::etcd {
namespace {

std::string url(const std::string& address, std::uint16_t port) {
  return fmt::format("https://{}:{}", is_ipv6(address) ? "[" + address + "]" : address, port);
}

/// etcd has a working directory of its own.
std::string from_anywhere(const fs::path& path) { return path.empty() ? path : fs::absolute(path); }

}  // namespace

std::string peer_url(const Member& member) { return url(member.address, member.etcd_peer_port); }

fs::path trusted_by_etcd(const Config& config, MemberIndex self) {
  return config.directory_of(self) / "etcd.ca.crt";
}

fs::path shown_by_etcd(const Config& config, MemberIndex self) {
  return config.directory_of(self) / "etcd.pem";
}

// etcd demands a name that looks like a host and a port.
fs::path write_socket(const Config& config, MemberIndex self) {
  return config.directory_of(self) / "etcd.sock/writes:0";
}

std::vector<std::string> command_line(const Config& config, MemberIndex self, Release release,
                                      const Launch& launch) {
  using Mode = Launch::Mode;
  const auto& member = config.members[self];
  const auto listen = listen_address(member.address).to_string();
  std::vector<std::string> cluster;
  for (const auto& [name, address] : launch.cluster) cluster.push_back(fmt::format("{}={}", name, address));
  if (cluster.empty()) cluster.push_back(member.name + "=" + peer_url(member));
  const auto stable_in = [&](Release first, std::string_view flag) {
    return fmt::format("--{}{}", release < first ? "experimental-" : "", flag);
  };
  std::vector<std::string> arguments{
      config.etcd_program,
      launch.mode == Mode::kAlone   ? "--force-new-cluster"
      : launch.mode == Mode::kFound ? "--initial-cluster-state=new"
                                    : "--initial-cluster-state=existing",
      "--name=" + member.name, "--data-dir=" + from_anywhere(launch.folder),
      fmt::format("--initial-cluster={}", fmt::join(cluster, ",")),
      fmt::format("--initial-cluster-token={:x}", random_id()),
      "--listen-client-urls=" + url(listen, member.etcd_client_port) + ",unix://" +
          write_socket(config, self).filename().string(),
      "--advertise-client-urls=" + url(member.address, member.etcd_client_port),
      "--listen-peer-urls=" +
          (launch.mode == Mode::kOutbound ? url("127.0.0.1", 0) : url(listen, member.etcd_peer_port)),
      "--initial-advertise-peer-urls=" + peer_url(member), "--pre-vote=true", "--heartbeat-interval=50",
      "--election-timeout=4000",        // A last resort: see election.hpp.
      "--strict-reconfig-check=false",  // It forbids changes for 5 s after any member connects.
      "--enable-grpc-gateway=false",
      stable_in(Release::k3_6, "compaction-batch-limit=100"),  // Writes wait for each batch.
      stable_in(Release::k3_5, "backend-bbolt-freelist-type=map"),
      // The certificate is still verified; only its match with the source address is not.
      stable_in(Release::k3_6, "peer-skip-client-san-verification=true"),
      "--snapshot-count=64",  // A restart replays the entries since the last snapshot.
      "--max-wals=1", "--max-snapshots=2", "--max-request-bytes=33554432",
      // The root bounds the log. A quota would also refuse the writes that trim it.
      "--quota-backend-bytes=-1", "--logger=zap", "--log-level=warn"};
  for (const std::string link : {"--", "--peer-"}) {
    arguments.push_back(link + "client-cert-auth=true");
    arguments.push_back(link + "trusted-ca-file=" + from_anywhere(trusted_by_etcd(config, self)));
    arguments.push_back(link + "cert-file=" + from_anywhere(shown_by_etcd(config, self)));
    arguments.push_back(link + "key-file=" + from_anywhere(shown_by_etcd(config, self)));
  }
  for (const char* link : {"client", "peer"})
    arguments.push_back(fmt::format("--{}-cert-allowed-hostname={}", link, kCoordinatorsName));
  return arguments;
}

}  // namespace gracetree::cluster::etcd
