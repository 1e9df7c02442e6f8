// The rule that decides what may be freed, and the watch for members that no claim covers.
#pragma once

#include "cluster/protocol/children.hpp"
#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::protocol {

/// The highest position p, at least `floor`, such that claims of at least p together cover every member that
/// joined by p. It reads no clock, and does not care which child made which claim.
Position complete_through(const Ledger& ledger, std::vector<const Claim*> claims, Position floor);

/// Turns missing claims and hosts' findings into alerts, one for each occurrence.
class Watch {
 public:
  /// `succeeds` says that there was another root a moment ago, so that healthy hosts are already looking.
  Watch(const Config& config, const Ledger& ledger, CoordinatorDriver& driver, bool succeeds)
      : config_(config), ledger_(ledger), driver_(driver), succeeds_(succeeds) {}

  void note_cover(const SlotSet& cover, Time now);
  /// Names members that were missing for long enough by `confirmed_at`, when this was surely still the root.
  void name_silent(Time confirmed_at);
  /// Some of the members that have been missing for a moment, nearest the root first.
  std::vector<Address> to_invite(Time now);
  void note_findings(std::vector<Finding> findings, Time now);
  void note_breach(const Attach& attach);

  [[nodiscard]] const SlotSet& cover() const { return cover_; }
  [[nodiscard]] bool any_missing() const { return !missing_.empty(); }
  [[nodiscard]] std::optional<Duration> silent_for(Incarnation incarnation, Time now) const;
  [[nodiscard]] const std::vector<Finding>& findings() const { return findings_; }

 private:
  struct Missing {
    Time since;
    bool inherited = false;  ///< It has been missing since this root succeeded another.
    bool named = false;
    Time invited_at = kLongAgo;
  };
  using FindingKey = std::tuple<Incarnation, std::string, std::string, std::uint64_t>;

  const Config& config_;
  const Ledger& ledger_;
  CoordinatorDriver& driver_;
  bool succeeds_;
  SlotSet cover_;
  std::optional<Position> members_seen_;
  std::map<Incarnation, Missing> missing_;
  std::vector<Finding> findings_;
  /// When each alerted finding stopped arriving. It is remembered a while, as its host may only be moving.
  std::map<FindingKey, std::optional<Time>> alerted_;
  std::vector<Incarnation> breaches_;
};

}  // namespace gracetree::protocol
