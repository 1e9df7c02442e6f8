// What passes over the Unix socket between a Client and its agent. Fields are listed in order.
#pragma once

#include <asio/local/stream_protocol.hpp>
#include <nlohmann/json.hpp>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "gracetree/cluster_types.hpp"

template <>
struct nlohmann::adl_serializer<std::chrono::microseconds> {
  static void to_json(json& out, std::chrono::microseconds time) { out = time.count(); }
  static void from_json(const json& in, std::chrono::microseconds& time) {
    time = std::chrono::microseconds(in.get<std::int64_t>());
  }
};

namespace gracetree::cluster {

inline constexpr std::uint32_t kLocalWireVersion = 2;

enum class Local : std::uint8_t {
  // To the agent.
  kHello,   ///< Version (32 bits), client (64).
  kSubmit,  ///< Request (64), resent (8), retired bytes (32), handler (32), update's length (32), update,
            ///< payload.
  kSynchronize,  ///< Request (64), resent (8), expedited (8).
  kCall,         ///< Request (64), a JSON object with a "verb".
  // To the client.
  kVerdict,   ///< Request (64), Outcome (8), position (64), cause (32), value (64).
  kProgress,  ///< Standing (8), then Progress (4 of 64). The first frame, and again at each change.
  kAnswer,    ///< Request (64), a JSON object with a "result" or an "error".
};

/// Whether the agent takes records. A client holds them back while it is kCatchingUp.
enum class Standing : std::uint8_t { kCatchingUp, kMember, kOutside };

/// The agent's socket, named through its open folder since a socket's path is limited to 107 bytes.
inline asio::local::stream_protocol::endpoint socket_in(const File& folder) {
  return {"/proc/self/fd/" + std::to_string(folder.fd()) + "/agent.sock"};
}

/// Names of processors are the user's bytes, and need not be UTF-8.
inline std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Progress, accepted, applied, in_force, freed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, kind, host, name, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostStatus, name, incarnation, silent, parent, passed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holder, host, silent, processors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessorCounts, hosts, busy, idle, offline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, messages_sent, messages_received, bytes_sent, bytes_received,
                                   refused_peers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeStatus, name, state, detail, incarnation, progress, traffic, batches,
                                   store_bytes, etcd_pid)
/// As the root sends it: `local` is the root.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Status, local, epoch, retired_bytes, hosts, holders, reports,
                                                held_for, latency_buckets)

}  // namespace gracetree::cluster
