// Until its agent starts, only its name or a cluster file tells a member's domain from one that is a
// program's own.
#pragma once

#include "gracetree/domain.hpp"

namespace gracetree::classifier {

// Whether a cluster file could give the domain to a member. Members' domains lie in /dev/shm, which a
// container may have mounted anywhere.
bool may_be_members(const Domain& domain);

// Throws Error if the file that commands use by default, or that of the systemd unit, gives the domain to a
// member, or if it has a name such as `gracetree up` and `init` give.
void refuse_members_domain(const Domain& domain);

// Throws NotHeld if a placed table has the name. The caller has found that this host lacks it.
void refuse_placed_table(const Domain& domain, std::string_view name);

class Table;
// The heap blocks that a replica keeps for the table beside its rules. A table of your own has none.
std::uint64_t blocks_of_replica(const Table& table);

}  // namespace gracetree::classifier
