#include "cluster/store/etcd/peer_port.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cluster/store/etcd/command_line.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

constexpr std::string_view kEndOfHeaders = "\r\n\r\n";
constexpr std::string_view kClusterHeader = "X-Etcd-Cluster-Id: ";

}  // namespace

PeerPort::PeerPort(const Config& config, MemberIndex self, const Member& target, Deadline deadline,
                   ShouldCancel should_cancel)
    : deadline_(deadline),
      tls_(config.credentials_of(self)),
      stream_(target, target.etcd_peer_port, &tls_.current(), deadline, std::move(should_cancel)) {
  const auto listing = exchange("GET /members HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "]\n");
  const auto cluster = listing.substr(listing.find(kClusterHeader));
  electorate_.cluster = cluster.substr(0, cluster.find('\r'));
  for (const auto& member : nlohmann::json::parse(listing.substr(listing.find(kEndOfHeaders)))) {
    if (member.value("isLearner", false)) continue;
    const auto id = electorate_.voters.emplace_back(MemberId{member.at("id").get<std::uint64_t>()});
    // A member has no name until it has started, and keeps its old address for a while after a move.
    const std::string name = member.value("name", "");
    if (name.empty() ? member.at("peerURLs").at(0) == peer_url(target) : name == target.name) voter_ = id;
  }
}

// Every supported release of etcd takes a peer of 3.5.
void PeerPort::deliver(std::uint64_t type, MemberId from, MemberId to, std::string_view more) {
  auto message = field(raftpb::Message::kType, type) +
                 field(raftpb::Message::kTo, static_cast<std::uint64_t>(to)) +
                 field(raftpb::Message::kFrom, static_cast<std::uint64_t>(from));
  message += more;
  exchange(fmt::format("POST /raft HTTP/1.0\r\nConnection: keep-alive\r\n"
                       "X-Server-Version: 3.5.0\r\n{}\r\nContent-Length: {}\r\n\r\n{}",
                       electorate_.cluster, message.size(), message),
           kEndOfHeaders);
}

// Reads the response until it has `ending`. The request must keep the connection alive, since a read fails if
// the end of the stream comes with the response.
std::string PeerPort::exchange(std::string_view request, std::string_view ending) {
  stream_.write(request, deadline_);
  std::string response;
  while (!response.ends_with(ending)) stream_.read(response, deadline_);
  return response;
}

}  // namespace gracetree::cluster::etcd
