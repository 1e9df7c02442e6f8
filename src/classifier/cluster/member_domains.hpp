// Until its agent starts, only its name or a cluster file tells a member's domain from one that is a
// program's own.
#pragma once

#include "gracetree/domain.hpp"

namespace gracetree::classifier {

// Throws Error if the file that commands use by default, or that of the systemd unit, gives the domain to a
// member, or if it has a name such as `gracetree up` and `init` give.
void refuse_members_domain(const Domain& domain);

}  // namespace gracetree::classifier
