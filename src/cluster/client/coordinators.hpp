// What `gracetree coordinators list` and `add` do, for the commands, the C++ client and the remote API alike.
#pragma once

#include "cluster/client/session.hpp"

namespace gracetree::cluster {

/// What each coordinator says of itself. One that does not answer has only its name. It needs no root.
std::vector<NodeStatus> ask_coordinators(Session& session, const CoordinatorList& list);
std::vector<CoordinatorInfo> list_coordinators(Session& session);

/// As add_coordinator(). `before_asking` is called before each request that could change the list.
Member add_coordinator(const std::filesystem::path& cluster_file, Member newcomer,
                       const std::filesystem::path& out, std::chrono::milliseconds timeout,
                       const std::function<void()>& before_asking);

}  // namespace gracetree::cluster
