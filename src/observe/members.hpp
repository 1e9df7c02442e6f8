// The lists of members that `upgrade status` and `host list` print, as text and as JSON.
#pragma once

#include <span>

#include "gracetree/cluster_types.hpp"

namespace gracetree::observe {

std::string readable_text(const cluster::UpgradeStatus& status);
std::string json_text(const cluster::UpgradeStatus& status);
std::string readable_text(std::span<const cluster::ListedHost> hosts);
std::string json_text(std::span<const cluster::ListedHost> hosts);

}  // namespace gracetree::observe
