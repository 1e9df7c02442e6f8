// Where a simulated cluster's machines are: points on a plane, whose distances are times one way.
#pragma once

#include <vector>

#include "cluster/protocol/types.hpp"

namespace gracetree::sim {

class Geography {
 public:
  using Duration = protocol::Duration;

  /// The sites lie in five regions of a fixed map, which is scaled so that the farthest two are `farthest`
  /// apart. The first site is at the map's edge, and has the first coordinator. `coordinators` has each later
  /// one's distance from that, and its last entry stands for any further ones.
  Geography(std::uint32_t sites, Duration farthest, const std::vector<Duration>& coordinators);

  struct Point {
    double x = 0, y = 0;
  };
  [[nodiscard]] Point of_site(std::uint32_t site) const { return sites_.at(site); }
  [[nodiscard]] Point of_coordinator(std::uint32_t coordinator) const;
  static Duration between(Point from, Point to);

 private:
  std::vector<Point> sites_;
  std::vector<Duration> coordinators_;
};

}  // namespace gracetree::sim
