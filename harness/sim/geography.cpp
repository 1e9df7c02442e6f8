#include "harness/sim/geography.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

namespace gracetree::sim {
namespace {

using Point = Geography::Point;

/// Spaced as five continents are by their round trips, with the widest as 1.
constexpr std::array<Point, 5> kRegions = {{{0, 0}, {0.28, 0.08}, {0.45, -0.35}, {0.7, 0.25}, {1, 0}}};
constexpr double kRegionRadius = 0.08;

double length(Point from, Point to) { return std::hypot(from.x - to.x, from.y - to.y); }

}  // namespace

Geography::Geography(std::uint32_t sites, Duration farthest, const std::vector<Duration>& coordinators)
    : coordinators_(coordinators) {
  // Each region's sites lie on a spiral, so that no two distances are alike.
  constexpr double kGoldenAngle = 2.39996;
  for (std::uint32_t site = 0; site < std::max(sites, 1U); ++site) {
    const Point middle = kRegions[site % kRegions.size()];
    const double radius = kRegionRadius * std::sqrt(static_cast<double>(site) / std::max(sites, 1U));
    sites_.push_back({middle.x + radius * std::cos(site * kGoldenAngle),
                      middle.y + radius * std::sin(site * kGoldenAngle)});
  }
  double widest = 0;
  for (const Point& from : sites_) {
    for (const Point& to : sites_) widest = std::max(widest, length(from, to));
  }
  const double scale = widest > 0 ? static_cast<double>(farthest.count()) / widest : 0;
  for (Point& site : sites_) site = {site.x * scale, site.y * scale};
}

// They are a sixth of a turn apart, so that two at one distance from the first are that far from each other
// too.
Point Geography::of_coordinator(std::uint32_t coordinator) const {
  if (coordinator == 0 || coordinators_.empty()) return {};
  const auto radius = static_cast<double>(
      coordinators_[std::min<std::size_t>(coordinator, coordinators_.size()) - 1].count());
  const double angle = (coordinator - 1) * std::numbers::pi / 3;
  return {radius * std::cos(angle), radius * std::sin(angle)};
}

Geography::Duration Geography::between(Point from, Point to) {
  return Duration(std::llround(length(from, to)));
}

}  // namespace gracetree::sim
