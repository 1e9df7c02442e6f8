// Finding a place when the dead hold them all.
//
// An adopter needs a place of its own, to own the queue that it appends to. So a few places are kept for
// rescuers, who adopt and do nothing else. A dead rescuer leaves only queues to release, which needs no
// place. So however many processes are killed, and wherever, the next one to open the domain gets in.
#pragma once

#include "host/segment/tracker.hpp"

namespace gracetree::host {

// As Roster::join(), but adopts the dead if there is no vacant place. Nothing if the living hold them all.
std::optional<Place> join_or_rescue(Tracker& tracker, Role role, const Name& name) noexcept;

}  // namespace gracetree::host
