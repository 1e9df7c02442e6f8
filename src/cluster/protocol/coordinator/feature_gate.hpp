// How a root gives each batch its feature level.
//
// - The level of a batch is the ledger's after that batch. So a replica needs no state to know a record's.
// - A member of an earlier release stops at any batch that holds a Raise. So a Raise that would be ignored is
//   never logged.
// - A host that goes back to an earlier release starts a new session, with a Join. No Join lies between the
//   hosts' answers and the Raise, or in its batch.
#pragma once

#include "cluster/protocol/log/ledger.hpp"

namespace gracetree::protocol {

/// Call it last, on a batch that follows `ledger`. The first batch of a log gets Config::first_feature_level.
void set_feature_level(BatchBody& batch, const Ledger& ledger, const Config& config);

}  // namespace gracetree::protocol
