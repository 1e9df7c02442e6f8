// Moves the root to another coordinator, for the C++ client and the remote API.
#pragma once

#include "cluster/client/session.hpp"

namespace gracetree::cluster {

/// Empty for an empty name, which stands for any standby. Throws Error if no root could hand over to it.
std::optional<MemberId> find_successor(const CoordinatorList& list, std::string_view name);

/// As Client::hand_over().
std::string hand_over(Session& session, std::string_view successor,
                      std::chrono::steady_clock::time_point deadline);

}  // namespace gracetree::cluster
