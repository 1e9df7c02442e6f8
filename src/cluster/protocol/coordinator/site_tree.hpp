// Arranges sites in a tree whose ways from the root are nearly as short as the direct ones.
//
// Every site that hangs from another costs that one's gateways a copy of the log, so each takes only a few.
// The best such tree is hard to find. This takes the nearest sites first, and then makes single changes while
// they help. See journal/seating-by-distance.md.
#pragma once

#include <optional>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

/// The times one way between some sites and the root. Sites are numbered from 0, and the root comes last.
class SiteMap {
 public:
  /// Of a way that was not measured, as when the two sites cannot reach each other.
  static constexpr Duration kNoWay = std::chrono::seconds(10);

  explicit SiteMap(std::size_t sites) : sites_(sites), times_((sites + 1) * (sites + 1), kNoWay) {}

  void set(std::size_t a, std::size_t b, Duration time) {
    times_[a * (sites_ + 1) + b] = times_[b * (sites_ + 1) + a] = time;
  }
  [[nodiscard]] Duration between(std::size_t a, std::size_t b) const { return times_[a * (sites_ + 1) + b]; }
  [[nodiscard]] std::size_t sites() const { return sites_; }
  [[nodiscard]] std::size_t root() const { return sites_; }

 private:
  std::size_t sites_;
  std::vector<Duration> times_;
};

class SiteTree {
 public:
  /// `above` has the place of each site that has one, and must be free of cycles. The others get the best
  /// that is left. The distances must outlast this.
  SiteTree(const SiteMap& distances, std::size_t sites_under_root,
           const std::vector<std::optional<std::size_t>>& above = {});

  void improve();

  /// A site, or SiteMap::root().
  [[nodiscard]] std::size_t above(std::size_t site) const { return above_[site]; }
  [[nodiscard]] std::size_t count_below(std::size_t site) const;
  /// The time from the root to each site. Each is longer than that of the site above.
  [[nodiscard]] std::vector<Duration> ways() const;
  [[nodiscard]] Duration longest_way() const;

 private:
  [[nodiscard]] bool has_room(std::size_t site) const;
  /// Infinite if there is a cycle.
  [[nodiscard]] double cost() const;
  /// Returns a negative time if there is a cycle.
  [[nodiscard]] Duration way_to(std::size_t site) const;
  void exchange_places(std::size_t a, std::size_t b);

  const SiteMap* distances_;
  std::size_t sites_under_root_;
  std::vector<std::size_t> above_;
};

}  // namespace gracetree::protocol
