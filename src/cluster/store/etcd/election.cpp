// Clients are served only once there is a leader, so this uses the peers' port, as etcd's rafthttp does.
#include "cluster/store/etcd/election.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cluster/io/stream.hpp"
#include "cluster/store/etcd/fields.hpp"
#include "cluster/store/etcd/protobuf.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

/// A member that is starting takes connections before it answers them.
constexpr auto kStartingTimeout = 250ms;
constexpr auto kRunningTimeout = 3s;
/// The lower of two members stands after the first wait. The other stands after the second, in case only its
/// log is long enough to win.
constexpr auto kFirstWait = 100ms;
constexpr auto kSecondWait = 300ms;
constexpr std::string_view kEndOfHeaders = "\r\n\r\n";
constexpr std::string_view kClusterHeader = "X-Etcd-Cluster-Id: ";

/// Reads the response until it has `ending`. The request must keep the connection alive, since a read fails
/// if the end of the stream comes with the response.
std::string exchange(const Config& config, MemberIndex self, std::string_view request,
                     std::string_view ending, std::chrono::milliseconds timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const auto& member = config.members[self];
  TlsSource tls(config.credentials_of(self));
  Stream stream(member, member.etcd_peer_port, &tls.current(), deadline);
  stream.write(request, deadline);
  std::string response;
  while (!response.ends_with(ending)) stream.read(response, deadline);
  return response;
}

std::string list_members(const Config& config, MemberIndex self, std::chrono::milliseconds timeout) {
  return exchange(config, self, "GET /members HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", "]\n", timeout);
}

void deliver(const Config& config, MemberIndex self, std::string_view listing, std::string_view version,
             std::string_view message, std::chrono::milliseconds timeout) {
  const auto cluster = listing.substr(listing.find(kClusterHeader));
  exchange(config, self,
           fmt::format("POST /raft HTTP/1.0\r\nConnection: keep-alive\r\n"
                       "X-Server-Version: {}\r\n{}\r\nContent-Length: {}\r\n\r\n{}",
                       version, cluster.substr(0, cluster.find('\r')), message.size(), message),
           kEndOfHeaders, timeout);
}

}  // namespace

bool hasten_election(const Config& config, MemberIndex self, Release release) {
  try {
    const auto listing = list_members(config, self, kStartingTimeout);
    std::vector<std::uint64_t> voters;
    for (const auto& member : nlohmann::json::parse(listing.substr(listing.find(kEndOfHeaders)))) {
      if (!member.value("isLearner", false)) voters.push_back(member.at("id"));
    }
    if (voters.size() != 1) return false;
    // A voter that campaigned under an earlier membership ignores the first. The second makes it count its
    // votes again.
    for (const auto type : {raftpb::MessageType::kMsgTimeoutNow, raftpb::MessageType::kMsgVoteResp}) {
      const auto message = field(raftpb::Message::kType, type) + field(raftpb::Message::kTo, voters.front()) +
                           field(raftpb::Message::kFrom, voters.front());
      deliver(config, self, listing, fmt::format("3.{}.0", static_cast<int>(release)), message,
              kStartingTimeout);
    }
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

void tell_own_member(const Config& config, MemberIndex self, const OwnStatus& own, std::uint64_t type,
                     std::uint64_t term) {
  const auto id = static_cast<std::uint64_t>(own.id);
  deliver(config, self, list_members(config, self, kRunningTimeout), own.version,
          field(raftpb::Message::kType, type) + field(raftpb::Message::kTo, id) +
              field(raftpb::Message::kFrom, id) + field(raftpb::Message::kTerm, term),
          kRunningTimeout);
}

std::optional<OwnStatus> TieBreaker::status_if_leaderless(Coordinator member) {
  try {
    if (!clients_[member]) clients_[member] = std::make_unique<Client>(config_, self_, member);
    const OwnStatus status = clients_[member]->status(timeout_);
    return status.leader == MemberId{} ? std::optional(status) : std::nullopt;
  } catch (const std::exception&) {
    return std::nullopt;
  }
}

void TieBreaker::look() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || !may_call_ || !status_if_leaderless(self_)) return;
  for (Coordinator peer = 0; peer < kCoordinators; ++peer) {
    if (peer == self_ || !status_if_leaderless(peer)) continue;
    const bool is_first = self_ < peer;
    std::this_thread::sleep_for(is_first ? kFirstWait : kSecondWait);
    const std::optional<OwnStatus> own =
        status_if_leaderless(peer) ? status_if_leaderless(self_) : std::nullopt;
    if (!own) return;
    may_call_ = false;
    // A candidate ignores the message, unless a later term makes it a follower first. The split vote took one
    // term, and the first call takes two.
    return tell_own_member(config_, self_, *own, raftpb::MessageType::kMsgTimeoutNow,
                           own->term + (is_first ? 2 : 4));
  }
}

}  // namespace gracetree::cluster::etcd
