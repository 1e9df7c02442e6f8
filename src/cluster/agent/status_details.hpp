// Those texts of NodeStatus::detail that commands act on.
#pragma once

namespace gracetree::cluster {

inline constexpr const char* kNoRootDetail = "no root can be reached";

}  // namespace gracetree::cluster
