// Clients are served only once there is a leader, so this uses the peers' port, as etcd's rafthttp does.
#include "cluster/etcd/election.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cluster/etcd/protobuf.hpp"
#include "cluster/etcd/stream.hpp"
#include "cluster/etcd/wal.hpp"

namespace gracetree::cluster::etcd {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeout = 250ms;
constexpr std::string_view kEndOfHeaders = "\r\n\r\n";

struct RaftMessage {
  enum : std::uint32_t { kType = 1, kTo = 2, kFrom = 3 };
  static constexpr std::uint64_t kTimeoutNow = 14;
};

/// Reads the response until it has `ending`, and returns what follows its headers.
std::string exchange(const Config& config, MemberIndex self, std::string request, std::string_view ending) {
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  const auto& member = config.members[self];
  Stream stream(config, self, member, member.etcd_peer_port, {}, deadline);
  stream.write(std::move(request), deadline);
  std::string response;
  while (!response.ends_with(ending)) stream.read(response, deadline);
  return response.substr(response.find(kEndOfHeaders) + kEndOfHeaders.size());
}

}  // namespace

bool hasten_election(const Config& config, MemberIndex self, const std::filesystem::path& data_directory) {
  try {
    const auto members =
        nlohmann::json::parse(exchange(config, self, "GET /members HTTP/1.0\r\n\r\n", "]\n"));
    const auto votes = [](const nlohmann::json& member) { return !member.value("isLearner", false); };
    if (std::count_if(members.begin(), members.end(), votes) != 1) return false;
    const auto wal = read_wal(data_directory, WalPart::kSinceSnapshot);
    const auto message = field(RaftMessage::kType, RaftMessage::kTimeoutNow) +
                         field(RaftMessage::kTo, wal.member) + field(RaftMessage::kFrom, wal.member);
    exchange(config, self,
             fmt::format("POST /raft HTTP/1.1\r\nHost: etcd\r\nX-Server-Version: 3.4.0\r\n"
                         "X-Etcd-Cluster-ID: {:x}\r\nContent-Length: {}\r\n\r\n{}",
                         wal.cluster, message.size(), message),
             kEndOfHeaders);
    return true;
  } catch (const std::exception&) {
    return false;
  }
}

}  // namespace gracetree::cluster::etcd
