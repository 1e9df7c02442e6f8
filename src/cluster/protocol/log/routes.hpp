// Which site hangs from which. The root works that out from round trips that it has measured, and logs it, so
// that every member finds the same tree. It needs FeatureLevel::k0_8, and bears only on speed.
#pragma once

#include <set>
#include <string>
#include <vector>

namespace gracetree::protocol {

struct Route {
  std::string site;
  std::string above;  ///< Empty for the root.

  friend bool operator==(const Route&, const Route&) = default;
  static void fields(auto& self, auto& visit) { visit(self.site, self.above); }
};

/// Replaces the last.
struct Routes {
  /// A survey takes a message for each pair of sites. Any further sites hang from these regardless of
  /// distance.
  static constexpr std::size_t kMostSites = 64;

  std::vector<Route> sites;

  /// Whether each site is listed once, and after the one that it hangs from.
  [[nodiscard]] bool form_a_tree() const {
    std::set<std::string_view> listed{""};
    for (const Route& route : sites) {
      if (!listed.contains(route.above) || !listed.insert(route.site).second) return false;
    }
    return sites.size() <= kMostSites;
  }
  static void fields(auto& self, auto& visit) { visit(self.sites); }
};

}  // namespace gracetree::protocol
