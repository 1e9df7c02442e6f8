#include "cluster/protocol/flow/load_turns.hpp"

namespace gracetree::protocol {

bool LoadTurns::has_had_turn(LoadId load) const {
  const FileLedger& files = ledger_.files();
  return (files.staged() && files.staged()->load == load) || files.end_of(load) != nullptr;
}

bool LoadTurns::ask(const Stage& stage, Time now) {
  const Member* member = ledger_.find(stage.origin);
  if (member == nullptr || member->identity.session != stage.session || has_had_turn(stage.load))
    return true;  // The ledger refuses it.

  // Only the first place is judged, so that a long line costs little. A stale place delays nobody until then.
  while (!line_.empty()) {
    Place& first = line_.front();
    if (!ledger_.files().staged() && !first.turn_began) first.turn_began = now;
    const bool has_gone = first.origin != stage.origin && now - first.asked_at > 2 * config_.link_timeout;
    const bool has_dawdled = now - first.turn_began.value_or(now) > config_.unavailable_after;
    if (!has_had_turn(first.load) && !has_gone && !has_dawdled) break;
    line_.pop_front();
  }
  auto own = std::ranges::find(line_, stage.origin, &Place::origin);
  if (own == line_.end()) own = line_.insert(own, {.origin = stage.origin});
  own->load = stage.load;
  own->asked_at = now;
  return own == line_.begin() && stage.loads_before != kOnlyAPlace;
}

}  // namespace gracetree::protocol
