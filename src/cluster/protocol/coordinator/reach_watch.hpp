// Finds out that a root is on the wrong side of a partial cut: it reaches the standbys, and they reach more
// hosts than it does. Such a root gives up its seat. Nothing here decides what is freed.
#pragma once

#include <map>

#include "cluster/protocol/coordinator/root_state.hpp"

namespace gracetree::protocol {

/// A standby's side: the hosts that it can talk with, and that are looking for a root.
class Seekers {
 public:
  /// A host that has no root asks at least every three heartbeats.
  explicit Seekers(const Config& config) : config_(config), kept_for_(4 * config.heartbeat) {}

  void note(Address from, const Attach& attach, Time now);
  [[nodiscard]] std::vector<Incarnation> current(Time now) const;

 private:
  const Config& config_;
  Duration kept_for_;
  std::map<Address, std::pair<Incarnation, Time>> asked_;
};

/// The root's side.
class ReachWatch {
 public:
  explicit ReachWatch(const RootState& root) : root_(root) {}

  void note_answer(Address standby, std::vector<Incarnation> seekers, Time now) {
    standbys_[standby] = {std::move(seekers), now};
  }
  /// `cover` is what the root's children claim. Members among `refused` are heard, and no other root would
  /// take them.
  void poll(const MemberSet& cover, const std::map<Address, LostCopy>& refused, Time now);
  /// How long a standby has been reaching more members that lack a root than this root has. None if none
  /// does.
  [[nodiscard]] std::optional<Duration> outdone_for(Time now) const {
    return outdone_since_ ? std::optional(now - *outdone_since_) : std::nullopt;
  }

 private:
  struct Answer {
    std::vector<Incarnation> seekers;
    Time at = kLongAgo;
  };

  const RootState& root_;
  std::map<Address, Answer> standbys_;
  std::optional<Time> outdone_since_;
};

}  // namespace gracetree::protocol
