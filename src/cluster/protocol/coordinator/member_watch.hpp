// Watches for members that no claim covers, and turns that and hosts' findings into alerts, one for each
// occurrence. Nothing here decides what is freed.
//
// A silence counts only while this root was running, and only up to the moment at which the store last
// confirmed it. So a root that was frozen or replaced takes no healthy host for silent.
#pragma once

#include <set>

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/coordinator/sightings.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class MemberWatch {
 public:
  /// `succeeds` says that there was another root a moment ago, so that healthy hosts are already looking.
  MemberWatch(const Config& config, const Ledger& ledger, Sightings& sightings, CoordinatorDriver& driver,
              bool succeeds, Time now)
      : config_(config),
        ledger_(ledger),
        sightings_(sightings),
        driver_(driver),
        succeeds_(succeeds),
        polled_at_(now) {}

  /// To be called at each poll, which comes at least once a heartbeat while the process runs.
  void note_cover(const MemberSet& cover, Time now);
  /// Names members that were missing for long enough by `confirmed_at`, when this was surely still the root.
  /// If the store stalls, the report alone goes by `followed_at`, when a standby last took this for the root.
  void name_silent(Time confirmed_at, Time followed_at);
  /// Some of the members that have been missing for a moment, nearest the root first.
  std::vector<Address> to_invite(Time now);
  /// `partial` says that relays had to leave some out, so that a finding which is absent may still hold.
  void note_findings(std::vector<Finding> findings, bool partial, Time now);
  /// This incarnation is refused for its history. No claim covers it, but it is not silent.
  void note_refused(Incarnation incarnation) { refused_.insert(incarnation); }
  void forget_refusal(Incarnation incarnation) { refused_.erase(incarnation); }
  /// A word from a member that no claim covers.
  void note_heard(Incarnation incarnation, Time now);
  /// Brings the sightings up to date with what this root has heard.
  void save_sightings();
  void note_breach(const Breach& breach);
  /// A second machine is using the name of this member, which still answers.
  void note_duplicate(const Member& member);

  [[nodiscard]] const MemberSet& cover() const { return cover_; }
  [[nodiscard]] bool any_missing() const { return !missing_.empty(); }
  [[nodiscard]] std::size_t count_silent() const;
  /// Set once the member has been named.
  [[nodiscard]] std::optional<Duration> silent_for(Incarnation incarnation, Time confirmed_at) const;
  /// Whether this root, or an earlier one that it knows of, has heard the member since `time`.
  [[nodiscard]] bool lived_after(const Member& member, Time time) const;
  /// Whether it has, or cannot tell yet.
  [[nodiscard]] bool may_have_lived_after(const Member& member, Time time) const;
  [[nodiscard]] const std::vector<Finding>& findings() const { return findings_; }

 private:
  struct Missing {
    Time since;                ///< Put later by each stretch in which this root did not run.
    std::optional<Time> seen;  ///< When this root last saw it covered.
    bool inherited = false;    ///< It has been missing since this root succeeded another.
    bool reported = false;
    bool named = false;
    Time invited_at = kLongAgo;
  };
  using FindingKey = std::tuple<Incarnation, std::string, std::string, std::uint64_t>;

  [[nodiscard]] std::optional<Time> last_seen(const Member& member) const;
  void discount_frozen_time(Time now);
  void note_return(Incarnation incarnation);

  const Config& config_;
  const Ledger& ledger_;
  Sightings& sightings_;
  CoordinatorDriver& driver_;
  bool succeeds_;
  Time polled_at_;
  MemberSet cover_;
  std::optional<Position> members_seen_;
  std::map<Incarnation, Missing> missing_;
  std::vector<Finding> findings_;
  /// When each alerted finding stopped arriving. It is remembered a while, as its host may only be moving.
  std::map<FindingKey, std::optional<Time>> alerted_;
  std::set<Incarnation> breaches_;
  std::set<Incarnation> duplicated_;
  std::set<Incarnation> refused_;
};

}  // namespace gracetree::protocol
