// Finds who lags below one relay or the root, and makes the claim and the pace that leave the named hosts
// out.
//
// A machine judges only itself and the links to its children, by when it had each batch itself. So a host is
// never blamed for the relays above it. A healthy claim is a claim like any other, of fewer members, so
// nothing here can put a position in force.
#pragma once

#include "cluster/protocol/children.hpp"

namespace gracetree::protocol {

class LagMeter {
 public:
  static constexpr Duration kLate = std::chrono::seconds(1);

  /// A member's own part of its report.
  struct Own {
    const Member& member;
    const Claim& claim;
    std::optional<std::uint64_t> applied;  ///< As Progress::applied.
    bool is_strained = false;
    std::uint64_t unapplied = 0;  ///< Records, up to the head that its parent has told it of.
  };

  explicit LagMeter(const Config& config) : config_(config) {}

  /// Sets the report's `lag`, and the pace and the lead of its `progress`. To be called at each poll.
  void measure(const Ledger& ledger, const LogPoint& head, const Children& children,
               const std::optional<Own>& own, PollClock& clock, ProgressAck& report);
  /// A point that this machine had by that time, which is at most a second ago.
  [[nodiscard]] LogPoint head_before(Time time) const;

 private:
  /// How far a member that is behind was from the head, at the last of the looks that come a second apart.
  struct Gap {
    Time seen_at;
    std::uint64_t width = 0;
    unsigned widenings = 0;  ///< Since it last narrowed.
  };

  void note_head(const LogPoint& head, Time now);
  /// Whether a named member lags, or did so lately.
  bool still_lags(const Member& member, bool lags, Time now, Lag& lag);
  /// Whether a member's gap keeps growing, though its link or its replica `is_full`.
  bool loses_ground(const Member& member, std::uint64_t width, bool is_full, Time now);
  [[nodiscard]] bool sets_no_pace(const Standing& standing) const {
    return standing.slow || (standing.behind && config_.reclaims_by_host);
  }

  const Config& config_;
  std::deque<std::pair<Time, LogPoint>> heads_;  ///< The first is the last from over a second ago.
  std::map<Incarnation, Time> lagged_at_;
  std::map<Incarnation, Gap> gaps_;
};

}  // namespace gracetree::protocol
