// Clients are served only once there is a leader, so this uses the peers' port, as etcd's rafthttp does.
#include "cluster/store/etcd/election.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cluster/io/stream.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 250ms;
constexpr std::string_view kEndOfHeaders = "\r\n\r\n";
constexpr std::string_view kClusterHeader = "X-Etcd-Cluster-Id: ";

/// Reads the response until it has `ending`.
std::string exchange(const Config& config, MemberIndex self, std::string_view request,
                     std::string_view ending) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  const auto& member = config.members[self];
  TlsSource tls(config.credentials_of(self));
  Stream stream(member, member.etcd_peer_port, &tls.current(), deadline);
  stream.write(request, deadline);
  std::string response;
  while (!response.ends_with(ending)) stream.read(response, deadline);
  return response;
}

}  // namespace

bool hasten_election(const Config& config, MemberIndex self, Release release) {
  try {
    const auto listing = exchange(config, self, "GET /members HTTP/1.0\r\n\r\n", "]\n");
    std::vector<std::uint64_t> voters;
    for (const auto& member : nlohmann::json::parse(listing.substr(listing.find(kEndOfHeaders)))) {
      if (!member.value("isLearner", false)) voters.push_back(member.at("id"));
    }
    if (voters.size() != 1) return false;
    const auto cluster = listing.substr(listing.find(kClusterHeader));
    // A voter that campaigned under an earlier membership ignores the first. The second makes it count its
    // votes again.
    for (const auto type : {raftpb::MessageType::kMsgTimeoutNow, raftpb::MessageType::kMsgVoteResp}) {
      const auto message = field(raftpb::Message::kType, type) + field(raftpb::Message::kTo, voters.front()) +
                           field(raftpb::Message::kFrom, voters.front());
      exchange(config, self,
               fmt::format(
                   "POST /raft HTTP/1.0\r\nX-Server-Version: 3.{}.0\r\n{}\r\nContent-Length: {}\r\n\r\n{}",
                   static_cast<int>(release), cluster.substr(0, cluster.find('\r')), message.size(), message),
               kEndOfHeaders);
    }
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace gracetree::cluster::etcd
