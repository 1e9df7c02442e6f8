// What passes over the Unix socket between a Client and its agent. Fields are listed in order.
#pragma once

#include <asio/local/stream_protocol.hpp>
#include <nlohmann/json.hpp>

#include "cluster/io/bytes.hpp"
#include "cluster/io/files.hpp"
#include "cluster/io/greeting.hpp"
#include "cluster/protocol/long_bytes.hpp"
#include "gracetree/cluster_types.hpp"
#include "gracetree/membership.hpp"

template <>
struct nlohmann::adl_serializer<std::chrono::microseconds> {
  static void to_json(json& out, std::chrono::microseconds time) { out = time.count(); }
  static void from_json(const json& in, std::chrono::microseconds& time) {
    time = std::chrono::microseconds(in.get<std::int64_t>());
  }
};

namespace gracetree::cluster {

inline constexpr std::uint32_t kLocalWireVersion = 2;

/// The most that a client sends in one frame, or keeps without an answer.
inline constexpr std::size_t kMaxRequestFrameBytes = 2 * kMaxRecordBytes;
inline constexpr std::size_t kMaxUnansweredBytes = 32 << 20;

enum class Local : std::uint8_t {
  // To the agent.
  kHello,     ///< Version (32 bits), client (64), milliseconds that a request waits for room (64; or 0).
  kCall = 2,  ///< Call (64), a JSON object with a "verb".
  kCheckLog,  ///< History (64), position (64): does the log still extend that?
  kWatch,     ///< The client waits for records to be in force, and is told at once for a second.
  kShed,      ///< Count (64): the client itself has refused so many more records of a flood.
  // To the client.
  kReceipts,  ///< Receipts.
  kState,     ///< AgentState. The first frame, and again at a change. Mere progress may be told late.
  kAnswer,    ///< Call (64), a JSON object with a "result" or an "error".
  /// Whether it is known to (8), and whether that is too long ago to know (8).
  /// An agent that cannot tell yet does not answer.
  kLogCheck,
  /// To the agent: a RequestsHeader, then a Request for each number from its `first` on.
  kRequests,
};

constexpr std::uint8_t code(Local type) { return static_cast<std::uint8_t>(type); }

struct RequestsHeader {
  /// Whom they were meant for. The client sends them again to a later incarnation, which drops this copy.
  Incarnation incarnation{};
  std::uint64_t first = 0;
  bool resent = false;
  /// An earlier copy of these requests can lie only after this position.
  Position sent_after{};
  /// How much of their timeout has passed.
  std::uint32_t waited_ms = 0;

  [[nodiscard]] std::string encode() const {
    return pack(incarnation, first, static_cast<std::uint8_t>(resent), sent_after, waited_ms);
  }
  static RequestsHeader take_from(std::string_view& in) {
    return {take<Incarnation>(in), take<std::uint64_t>(in), take<std::uint8_t>(in) != 0, take<Position>(in),
            take<std::uint32_t>(in)};
  }
};

struct Request {
  enum class Kind : std::uint16_t { kSubmit, kSynchronize, kExpedite };

  Kind kind = Kind::kSubmit;
  Submission submission;

  void append_to(std::string& out) const {
    const Fixed fixed{submission.emergency ? kEmergency : kind,
                      submission.steps,
                      submission.retired_bytes,
                      submission.handler,
                      static_cast<std::uint32_t>(submission.update.size()),
                      static_cast<std::uint32_t>(submission.payload.size())};
    protocol::reserve_long(out, out.size() + sizeof fixed + fixed.update_bytes + fixed.payload_bytes);
    out.append(reinterpret_cast<const char*>(&fixed), sizeof fixed).append(submission.update);
    if (!submission.payload.empty()) out.append(submission.payload);
  }
  static Request take_from(std::string_view& in) {
    Fixed fixed{};
    std::memcpy(&fixed, take_bytes(in, sizeof fixed).data(), sizeof fixed);
    if (fixed.kind > kEmergency) throw Malformed("a request of an unknown kind");
    const bool emergency = fixed.kind == kEmergency;
    return {emergency ? Kind::kSubmit : fixed.kind,
            {take_bytes(in, fixed.update_bytes), fixed.retired_bytes, fixed.handler,
             take_bytes(in, fixed.payload_bytes), fixed.steps, emergency}};
  }

 private:
  /// On the wire, a kSubmit with Submission::emergency.
  static constexpr Kind kEmergency{3};

  struct Fixed {
    Kind kind;
    std::uint16_t steps;
    std::uint32_t retired_bytes;
    HandlerKind handler;
    std::uint32_t update_bytes, payload_bytes;
  };
};

/// The answers to `count` consecutive requests. A position other than zero rises by one from each to the
/// next, and the verdict's value by `step`.
struct Receipts {
  std::uint64_t request = 0;
  std::uint32_t count = 0;
  Receipt first;
  std::uint32_t step = 0;
  bool overload = false;  ///< They are records that waited too long for room.

  [[nodiscard]] Receipt operator[](std::uint64_t index) const {
    const auto position = static_cast<std::uint64_t>(first.position);
    return {first.outcome,
            Position{position == 0 ? 0 : position + index},
            {first.verdict.cause, first.verdict.value + step * index}};
  }
  [[nodiscard]] std::string encode() const {
    return pack(request, count, first.outcome, first.position, first.verdict.cause, first.verdict.value, step,
                std::uint8_t{overload});
  }
  static Receipts decode(std::string_view in) {
    return {take<std::uint64_t>(in),
            take<std::uint32_t>(in),
            {take<Outcome>(in), take<Position>(in), {take<std::uint32_t>(in), take<std::uint64_t>(in)}},
            take<std::uint32_t>(in),
            take<std::uint8_t>(in) != 0};
  }
};

/// This host has passed `through`, as have all that are not left out. It is none unless it is beyond
/// Progress::healthy, which leaves out only the hosts that the log names as behind.
struct Punctual {
  Position through{};
  std::vector<std::string> left_out;

  friend bool operator==(const Punctual&, const Punctual&) = default;
  [[nodiscard]] std::string encode() const {
    std::string out = pack(through, static_cast<std::uint32_t>(left_out.size()));
    for (const std::string& name : left_out) out += pack(static_cast<std::uint32_t>(name.size())) + name;
    return out;
  }
  static Punctual take_from(std::string_view& in) {
    Punctual punctual{take<Position>(in)};
    for (auto count = take<std::uint32_t>(in); count > 0; --count)
      punctual.left_out.emplace_back(take_bytes(in, take<std::uint32_t>(in)));
    return punctual;
  }
};

/// What an agent tells its clients, in this order.
struct AgentState {
  /// Its domain's word.
  Membership::State membership = Membership::State::joining;
  /// Whether the agent's own session has begun. Until then a client holds its records back.
  bool takes_records = false;
  Incarnation incarnation{};
  /// The log's history at `progress.accepted`. Zero until the agent is known to be at the head of the log.
  std::uint64_t history = 0;
  Progress progress;
  /// How many hosts the cluster has, or zero if the agent does not say.
  std::uint32_t hosts = 0;
  FeatureLevel feature_level{};  ///< As its replica has applied it. Release 0.7.0 does not say.
  Punctual punctual;             ///< Nor does it say this.

  friend bool operator==(const AgentState&, const AgentState&) = default;
  [[nodiscard]] bool same_but_for_progress(AgentState other) const {
    other.progress = progress;
    other.punctual = punctual;
    return *this == other;
  }
  [[nodiscard]] std::string encode() const {
    return pack(membership, static_cast<std::uint8_t>(takes_records), incarnation, history, progress.accepted,
                progress.applied, progress.in_force, progress.freed, progress.healthy, hosts, kWireVersion,
                feature_level) +
           punctual.encode();
  }
  static AgentState decode(std::string_view in) {
    AgentState state{take<Membership::State>(in),
                     take<std::uint8_t>(in) != 0,
                     take<Incarnation>(in),
                     take<std::uint64_t>(in),
                     {take<Position>(in), take<Position>(in), take<Position>(in), take<Position>(in),
                      in.empty() ? Position{} : take<Position>(in)},
                     in.empty() ? 0 : take<std::uint32_t>(in)};
    // An earlier release would log a record of this one and reject it, and a later replay would apply it.
    if (in.empty() || take<std::uint32_t>(in) < kWireVersion) state.takes_records = false;
    if (!in.empty()) state.feature_level = take<FeatureLevel>(in);
    if (!in.empty()) state.punctual = Punctual::take_from(in);
    return state;
  }
};

/// The agent's socket, in its open folder.
inline asio::local::stream_protocol::endpoint socket_in(const File& folder) {
  return {short_path_in(folder, "agent.sock")};
}

/// Names of processors are the user's bytes, and need not be UTF-8.
inline std::string to_text(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Progress, accepted, applied, in_force, freed, healthy)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, kind, host, name, detail)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(HostStatus, name, incarnation, silent, parent, passed, behind,
                                                slow, id, site)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HandlerBacklog, kind, host, count, oldest, newest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holder, host, silent, processors)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, messages_sent, messages_received, bytes_sent, bytes_received,
                                   refused_peers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostTimes, queue, apply, grace)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RootTimes, queue, commit, wave, apply, grace)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeStatus, name, state, detail, incarnation, progress,
                                                traffic, batches, store_bytes, etcd_pid, refused,
                                                certificate_expires, failed_handshakes, times, retire_to_free,
                                                checkpoint_written, segment_removed, holds_data, disk_lacks,
                                                history_since_ms, history_bytes, history_problem,
                                                lacks_quorum, needs_vouch, proven_for)
/// As the root sends it: `local` is the root.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Status, local, epoch, retired_bytes, hosts, holders, reports,
                                                held_for, latency_buckets, times, last_host,
                                                silent_coordinators, mean_times, log_lost, report_counts,
                                                host_count, silent_count, behind_count, healthy_through,
                                                settings, settings_version, feature_level)

}  // namespace gracetree::cluster
