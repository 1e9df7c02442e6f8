// The values in which the decisions about one etcd member are stated. Nothing here does I/O.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace gracetree::cluster::etcd {

/// A coordinator's place in the cluster file.
using Coordinator = std::uint32_t;
inline constexpr Coordinator kCoordinators = 3;

/// etcd's name for one member. A coordinator gets a new one each time it joins.
enum class MemberId : std::uint64_t {};

/// Raft's measure of how up to date a log is.
struct LogEnd {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const LogEnd&) const = default;
};

/// Numbers the cold restarts, so that disks can be compared across them.
///
/// Raft's terms order logs only because a majority votes on each. A member that restarts alone elects itself,
/// so its disk could outrank one that holds later writes. Each cold restart therefore takes a new generation,
/// which all three disks record before it is used, and which becomes the upper half of its terms.
enum class Generation : std::uint32_t {};

inline constexpr int kGenerationShift = 32;

constexpr std::uint64_t first_term(Generation generation) {
  return static_cast<std::uint64_t>(generation) << kGenerationShift;
}

constexpr Generation generation_of(LogEnd end) {
  return Generation{static_cast<std::uint32_t>(end.term >> kGenerationShift)};
}

constexpr Generation next(Generation generation) {
  return Generation{static_cast<std::uint32_t>(generation) + 1};
}

/// One generation that a log has been through.
struct Ancestor {
  Generation generation{};
  std::uint64_t name = 0;    ///< Random. Zero if a release before 0.7.0 began the generation.
  LogEnd base;               ///< Where the log ended before it.
  std::int64_t wall_ms = 0;  ///< When it began, by a clock that may have been wrong.
  bool operator==(const Ancestor&) const = default;
};

/// Oldest first. See ancestry.hpp.
using Ancestry = std::vector<Ancestor>;

/// A random number that one coordinator, the witness, keeps in memory for another. Zero is none.
enum class Token : std::uint64_t {};

/// Written to a disk only after its etcd has ended, so a disk that has it lacks nothing.
struct Seal {
  Coordinator witness = 0;
  Token token{};
};

/// A stopped member's disk.
struct DiskSummary {
  LogEnd end;  ///< Of the most advanced folder that has voted; zero if there is none.
  Generation generation{};
  std::optional<Seal> seal;  ///< Of that folder.
  /// `end` as it was when `generation` was recorded, if that is known. A folder that is past it has joined
  /// since.
  std::optional<LogEnd> end_when_recorded;
  Ancestry ancestry;                             ///< Of that folder.
  Ancestry agreed;                               ///< Recorded with `generation`, which is its last.
  std::optional<std::string> why_not_found_log;  ///< If it is empty, and may take no part in a first start.
};

struct ListedMember {
  MemberId id{};
  std::optional<Coordinator> coordinator;  ///< Empty if no coordinator has its name or address.
  bool learner = false;
  std::string peer_url;
};

using Members = std::vector<ListedMember>;

enum class Phase : std::uint8_t {
  kBusy,     ///< Reading its disk, or starting alone.
  kWaiting,  ///< Its etcd is stopped, and `end` describes its disk.
  kJoining,
  kVoting,
};

/// What one coordinator asks another.
struct Question {
  Coordinator from = 0;
  std::uint64_t reading = 0;  ///< Drawn each time that the asker reads its disk.
  Token presented{};          ///< From the asker's seal, if this is its witness.
  bool waits = false;         ///< Only then does the answer have its ancestries.
};

/// The answer.
struct PeerState {
  Phase phase = Phase::kBusy;
  bool quorum = false;
  bool wants_restart = false;  ///< To shrink its database, or to trust another authority.
  LogEnd end;
  std::uint64_t spell = 0;   ///< Drawn anew at each change of phase.
  Generation generation{};   ///< The newest on its disk.
  Token token{};             ///< For the asker's next seal.
  bool vouches = false;      ///< The asker's seal is the last that the asker can have made.
  std::uint8_t release = 0;  ///< The minor number of its etcd, as of its last reading of the disk.
  bool fit_for_3_6 = false;  ///< As Version says of its etcd.
  bool outdated = false;     ///< It recorded `generation` since its folder last ran.
  bool proposes = false;     ///< It drew `generation` in this spell, to restart from its own disk.
  Ancestry ancestry;         ///< Of the log that it holds, or is joining.
  Ancestry agreed;           ///< As in DiskSummary.
  bool operator==(const PeerState&) const = default;
};

}  // namespace gracetree::cluster::etcd
