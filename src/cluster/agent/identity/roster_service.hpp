// The root's side of `host add` and `host remove`. client/roster_client.hpp has the other.
//
// The root keeps nothing between requests. It answers from its committed ledger, and proposes what that
// lacks. So a caller repeats its request, to any root, until the answer is a "result" or an "error".
#pragma once

#include "cluster/agent/voter_changes.hpp"

namespace gracetree::protocol {
class Coordinator;
}

namespace gracetree::cluster {

struct Context;

void serve_roster(Context& context, protocol::Coordinator& coordinator, VoterChanges& voters);

}  // namespace gracetree::cluster
