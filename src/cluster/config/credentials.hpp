#pragma once

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// Throws Error if the other members would refuse this one's certificate, which they cannot tell it clearly.
void check_credentials(const Config& config, MemberIndex member);

}  // namespace gracetree::cluster
