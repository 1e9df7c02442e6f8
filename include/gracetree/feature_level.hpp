// Which release's records and stored formats a cluster may use. See docs/guide/upgrading.md.
#pragma once

#include <cstdint>

namespace gracetree::cluster {

/// The level is in the cluster's log. A new cluster starts at the newest one. An upgraded cluster keeps its
/// level, so that any member can go back to the earlier release, until `gracetree upgrade finish` raises it.
enum class FeatureLevel : std::uint32_t {
  k0_7,  ///< Also the level of every log that an earlier release began.
  k0_8,
  kLast = k0_8,
};

inline constexpr FeatureLevel kNewestFeatureLevel = FeatureLevel::kLast;

}  // namespace gracetree::cluster
