// The first frame that each end of a connection sends. It names the cluster and both ends, and gives the
// sender's own address. The sender's certificate must bear the name that it claims.
#pragma once

#include "cluster/io/stream.hpp"

namespace gracetree::cluster {

/// Members of different versions refuse each other.
inline constexpr std::uint32_t kWireVersion = 6;

enum class Channel : std::uint8_t {
  kGreeting,
  kProtocol,
  kRequest,
  kReply,
  kFileGreeting,
  kRevocation,
  kNameTaken,
  kArchiveGreeting,
  kWhoIs,         ///< To a coordinator: a member's id.
  kIntroduction,  ///< The answer: the greeting that this member would send.
  kShutOut,       ///< Why the peer is no longer accepted, for its operator.
  kStarved,       ///< How many milliseconds late the sender's messages may be. See Slowness.
  kHistoryGreeting,
  kCoordinators,  ///< From a coordinator: its CoordinatorList, if that has ever changed.
};

/// What a stream is for. Each is the type of the stream's first frame.
enum class StreamKind : std::uint8_t {
  kOperator = static_cast<std::uint8_t>(Channel::kGreeting),
  kFile = static_cast<std::uint8_t>(Channel::kFileGreeting),
  kArchive = static_cast<std::uint8_t>(Channel::kArchiveGreeting),
  kHistory = static_cast<std::uint8_t>(Channel::kHistoryGreeting),
};

/// A command that runs where ca.key is greets with these. No member can have a name with a space.
inline constexpr MemberId kOperatorId = UINT32_MAX;
inline constexpr std::string_view kOperatorName = "gracetree operator";

/// How far a member knows its cluster to have come from its first coordinators.
enum class Growth : std::uint8_t {
  kNone,
  kBegun,  ///< A coordinator has been added or removed.
  kDone,   ///< And several vote.
};

struct Greeting {
  std::uint64_t cluster = 0;
  Member from;  ///< Its id, name, address and port.
  MemberId to = 0;
  Growth growth = Growth::kNone;  ///< Release 0.7.0 does not send it, and cannot grow.

  [[nodiscard]] std::string encode() const;
  /// Throws Malformed. What a later release appends is ignored.
  static Greeting decode(std::string_view bytes);
};

/// A connection of the caller's own to the agent of `to`, which gets its end from Transport::serve_streams.
/// Both ends are authenticated as on a link. Blocks, and throws Error.
std::unique_ptr<Stream> open_stream(std::uint64_t cluster, const Member& self, const Member& to,
                                    StreamKind kind, const TlsContext& tls, Deadline deadline,
                                    ShouldCancel should_cancel = {}, const TlsSource* trust = nullptr);

}  // namespace gracetree::cluster
