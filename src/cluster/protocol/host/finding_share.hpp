// Chooses the findings that a subtree reports when it has more than one message holds.
#pragma once

#include <random>

#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

/// Every host gets the same number of places, and those that it does not need go to the others. A host's own
/// are drawn anew each time, so all of them get through in the end, however many relays have to choose.
Findings share_places(const Findings& all, std::minstd_rand& random);

}  // namespace gracetree::protocol
