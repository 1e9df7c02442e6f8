// The values in which the decisions about one etcd member are stated. Nothing here does I/O.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace gracetree::cluster::etcd {

/// A coordinator's id.
using Coordinator = std::uint32_t;

/// The coordinators that run etcd, as one of them has stored the list.
struct VoterList {
  std::map<Coordinator, std::string> names;  ///< Empty while the list is not known.
  std::uint64_t version = 0;                 ///< Zero until the list has first been changed.
  std::vector<Coordinator> removed;
  /// etcd is about to take over a lone coordinator's log, so empty disks may found it at any time.
  bool awaits_lone_log = false;

  [[nodiscard]] std::size_t majority() const { return names.size() / 2 + 1; }
  /// The fewest voters among which a member serves. Their quorum is two disks of three or four coordinators,
  /// and three of five or six.
  [[nodiscard]] std::size_t least_voters() const { return names.size() < 5 ? 2 : 4; }
  /// Among three, one member at most can be joining a quorum that serves. See Doomed.
  [[nodiscard]] bool needs_dooming() const { return names.size() > 3; }
  bool operator==(const VoterList&) const = default;
};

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
/// which the disks that take part record before it is used, and which becomes the upper half of its terms.
enum class Generation : std::uint32_t {};

inline constexpr Generation kLastGeneration{UINT32_MAX};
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

inline Generation last_generation(const Ancestry& ancestry) {
  return ancestry.empty() ? Generation{} : ancestry.back().generation;
}

/// A random number that one coordinator, the witness, keeps in memory for another. Zero is none.
enum class Token : std::uint64_t {};

/// A reading of a witness's own clock, which counts the time in which its machine sleeps. Zero is none.
using WitnessTime = std::chrono::milliseconds;

/// Written to a disk only after its etcd has ended, so a disk that has it lacks nothing.
struct Seal {
  Coordinator witness = 0;
  Token token{};
  /// The witness honours it until then, which is at most `lease` after it was made. Both are zero, and it
  /// never expires, if either coordinator ran release 0.7.0.
  WitnessTime expires{};
  std::chrono::milliseconds lease{};
};

/// A stopped member's disk.
struct DiskSummary {
  LogEnd end;  ///< Of the most advanced folder that has voted; zero if there is none.
  Generation generation{};
  std::optional<Seal> seal;  ///< Of that folder, if no earlier reading has used it.
  /// The one that this or an earlier reading took from that folder, unless etcd has run from it since. A
  /// backup may still bear it.
  std::optional<Seal> taken_seal;
  /// `end` as it was when `generation` was recorded, if that is known. A folder that is past it has joined
  /// since.
  std::optional<LogEnd> end_when_recorded;
  Ancestry ancestry;   ///< Of that folder.
  Ancestry agreed;     ///< Recorded with `generation`, which is its last.
  Ancestry displaced;  ///< Restarts that it agreed to before, and that neither of those lists.
  std::optional<std::string> why_not_found_log;  ///< If it is empty, and may take no part in a first start.
  bool has_left = false;     ///< That folder's member may have been removed, at its own request.
  bool is_given_up = false;  ///< That folder is to be set aside, and not deleted, once a later one serves.
  /// That folder was held open from when its etcd last ran until this reading, and is whole.
  bool was_held = false;
  /// This machine's memory has a mark that no earlier reading has used, and that folder is as the mark says.
  bool is_marked = false;
  std::map<Coordinator, Token> witnessed;  ///< From the mark: what the agent before this one kept for others.
};

struct ListedMember {
  MemberId id{};
  std::optional<Coordinator> coordinator;  ///< Empty if no coordinator has its name or address.
  bool learner = false;
  std::string peer_url;
  std::string name;  ///< Empty until it has started.
};

using Members = std::vector<ListedMember>;

/// The members that anyone may remove. It is a value in etcd, which only a compare-and-swap changes. etcd
/// cannot make a removal conditional, so two members that each count the voters and then remove one could
/// leave too few. Each therefore dooms the member first, and a doomed member counts as gone.
struct Doomed {
  std::uint64_t stamp = 0;  ///< Drawn at each change. Zero if there has been none.
  std::vector<MemberId> members;
  /// Learners that have been doomed since a member last began to serve. Each earns the next twice the
  /// patience.
  std::uint8_t evictions = 0;
  bool operator==(const Doomed&) const = default;
};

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
  bool is_marked = false;     ///< As in DiskSummary.
  WitnessTime expires{};      ///< Of that seal.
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
  std::uint64_t list = 0;    ///< The version of its VoterList.
  bool whole = false;        ///< Its disk is known to hold every write that it has ever acknowledged.
  bool has_word = false;     ///< The operator has vouched for it, or for a member for whose sake it stopped.
  Ancestry displaced;        ///< As in DiskSummary.
  WitnessTime clock{};       ///< When it gave `token`.
  bool operator==(const PeerState&) const = default;
};

/// What the other coordinators have answered. Empty for self, and for the silent.
class Peers {
 public:
  std::optional<PeerState>& operator[](Coordinator peer) { return states_[peer]; }
  const std::optional<PeerState>& operator[](Coordinator peer) const {
    static const std::optional<PeerState> kSilent;
    const auto found = states_.find(peer);
    return found == states_.end() ? kSilent : found->second;
  }

 private:
  std::map<Coordinator, std::optional<PeerState>> states_;
};

}  // namespace gracetree::cluster::etcd
