// How a root gives each batch its feature level.
//
// - The level of a batch is the ledger's after that batch. So a replica needs no state to know a record's.
// - A member of an earlier release stops at any batch that holds a Raise. So a Raise that would be ignored is
//   never logged.
// - A host that goes back to an earlier release starts a new session, with a Join. A Raise is proposed only
// if
//   each member's logged session has answered, and is logged only if no Join has come since, or shares its
//   batch.
#pragma once

#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::protocol {

/// The agents that have told a root that they know the newest level. Of a coordinator's, only the address
/// counts.
using RollCall = std::map<Address, std::pair<Incarnation, Session>>;

/// What to propose, if every coordinator and the session of every member in the ledger are among them.
std::optional<Raise> raise_after(const RollCall& roll, const Ledger& ledger,
                                 const Coordinators& coordinators);

/// Call it last, on a batch that follows `ledger`. The first batch of a log gets Config::first_feature_level.
void set_feature_level(BatchBody& batch, const Ledger& ledger, const Config& config);

}  // namespace gracetree::protocol
