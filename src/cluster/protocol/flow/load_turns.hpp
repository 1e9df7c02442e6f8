// The root's line of hosts that have a load to stage. Without it the nearest host would win every turn.
//
// - A host joins the line by sending a Stage, and keeps its place by repeating that while it waits.
// - The root logs only the Stage of the first host in the line. That host still sends it once it has seen the
//   last load end, since what it checks before a load holds only until another load ends.
// - A host that stops asking loses its place, and one that does not use its turn goes to the back.
// - The line only decides the order. A new root starts with an empty one.
#pragma once

#include <deque>

#include "cluster/protocol/config.hpp"
#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/poll_clock.hpp"

namespace gracetree::protocol {

class LoadTurns {
 public:
  /// A Stage that only keeps a place. No root of any release can log it, since its `loads_before` is wrong.
  static Stage place_for(LoadId load, Incarnation origin, Session session) {
    return {.load = load, .origin = origin, .session = session, .loads_before = kOnlyAPlace};
  }

  LoadTurns(const Config& config, const Ledger& ledger) : config_(config), ledger_(ledger) {}

  /// Notes that the origin waits. False if the Stage must not be logged now.
  bool ask(const Stage& stage, Time now);

 private:
  static constexpr std::uint64_t kOnlyAPlace = UINT64_MAX;

  struct Place {
    Incarnation origin;
    LoadId load;
    Time asked_at;
    std::optional<Time> turn_began;  ///< When it was first seen to lead the line with no load staged.
  };

  [[nodiscard]] bool has_had_turn(LoadId load) const;

  const Config& config_;
  const Ledger& ledger_;
  std::deque<Place> line_;  ///< At most one place for each member.
};

}  // namespace gracetree::protocol
