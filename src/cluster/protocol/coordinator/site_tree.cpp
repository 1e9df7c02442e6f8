#include "cluster/protocol/coordinator/site_tree.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

#include "cluster/protocol/invariant.hpp"
#include "cluster/protocol/log/seating.hpp"

namespace gracetree::protocol {
namespace {

/// What a gateway takes to pass a batch on. It keeps the tree from growing deeper for no gain.
constexpr Duration kHop = std::chrono::milliseconds(2);
/// The root's loop waits meanwhile. Further rounds gain next to nothing.
constexpr unsigned kMostRounds = 4;
constexpr std::size_t kNoPlace = SIZE_MAX;

}  // namespace

SiteTree::SiteTree(const SiteMap& distances, std::size_t sites_under_root,
                   const std::vector<std::optional<std::size_t>>& above)
    : distances_(&distances), sites_under_root_(sites_under_root), above_(distances.sites(), kNoPlace) {
  for (std::size_t site = 0; site < above.size(); ++site) above_[site] = above[site].value_or(kNoPlace);
  std::vector<std::size_t> nearest(distances.sites());
  std::iota(nearest.begin(), nearest.end(), 0);
  std::ranges::stable_sort(nearest, {},
                           [&](std::size_t site) { return distances.between(distances.root(), site); });
  for (const std::size_t site : nearest) {
    if (above_[site] != kNoPlace) continue;
    std::pair best(Duration::max(), kNoPlace);
    for (std::size_t other = 0; other <= distances.root(); ++other) {
      if ((other == distances.root() || above_[other] != kNoPlace) && has_room(other))
        best = std::min(best, {way_to(other) + distances.between(other, site), other});
    }
    ensure(best.second != kNoPlace, "a tree has room below its leaves");
    above_[site] = best.second;
  }
}

std::size_t SiteTree::count_below(std::size_t site) const {
  return static_cast<std::size_t>(std::ranges::count(above_, site));
}

bool SiteTree::has_room(std::size_t site) const {
  return count_below(site) < (site == distances_->root() ? sites_under_root_ : Seating::kSitesUnderSite);
}

Duration SiteTree::way_to(std::size_t site) const {
  Duration way{};
  for (std::size_t hops = 0; site != distances_->root(); site = above_[site]) {
    if (++hops > above_.size()) return Duration(-1);
    way += distances_->between(above_[site], site) + kHop;
  }
  return way;
}

std::vector<Duration> SiteTree::ways() const {
  std::vector<Duration> ways(above_.size());
  for (std::size_t site = 0; site < ways.size(); ++site) ways[site] = way_to(site);
  return ways;
}

Duration SiteTree::longest_way() const { return above_.empty() ? Duration(0) : std::ranges::max(ways()); }

// A change is in force only once the farthest site has answered, so long ways count for far more than short
// ones.
double SiteTree::cost() const {
  double sum = 0;
  for (std::size_t site = 0; site < above_.size(); ++site) {
    const auto way = static_cast<double>(way_to(site).count());
    if (way < 0) return std::numeric_limits<double>::infinity();
    sum += way * way * way * way;
  }
  return sum;
}

void SiteTree::exchange_places(std::size_t a, std::size_t b) {
  std::swap(above_[a], above_[b]);
  for (std::size_t& above : above_) above = above == a ? b : above == b ? a : above;
}

void SiteTree::improve() {
  double least = cost();
  std::vector<std::size_t> best = above_;
  const auto keep_if_better = [&] {
    if (const double tried = cost(); tried < least) {
      least = tried;
      best = above_;
    }
    above_ = best;
  };
  for (unsigned round = 0; round < kMostRounds; ++round) {
    const double before = least;
    for (std::size_t site = 0; site < above_.size(); ++site) {
      for (std::size_t other = 0; other <= distances_->root(); ++other) {
        if (has_room(other)) {
          above_[site] = other;
          keep_if_better();
        }
        if (other >= site) continue;
        std::swap(above_[site], above_[other]);
        keep_if_better();
        exchange_places(site, other);
        keep_if_better();
      }
    }
    if (least == before) break;
  }
}

}  // namespace gracetree::protocol
