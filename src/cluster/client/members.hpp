// An operator's questions about every member, and the end of an upgrade. Client and the remote API's server
// both use these, and cluster_client.hpp says what they do.
#pragma once

#include "cluster/client/session.hpp"

namespace gracetree::cluster {

UpgradeStatus upgrade_status(Session& session);
UpgradeStatus finish_upgrade(Session& session);
std::vector<ListedHost> list_hosts(Session& session);

}  // namespace gracetree::cluster
