// The rule that decides what may be freed.
#pragma once

#include "cluster/protocol/log/ledger.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

/// The highest position p, at least `floor`, such that claims of at least p together cover every member that
/// joined by p. It reads no clock, and does not care which child made which claim.
Position complete_through(const Ledger& ledger, std::vector<const Claim*> claims, Position floor);

}  // namespace gracetree::protocol
