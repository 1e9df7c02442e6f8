// Who fetches a file from whom. A coordinator places the hosts that ask it in a tree, in the order of their
// asking, so that it sends the file once and no host sends it more than twice.
//
// A host's source always asked before the host did. So the source has the file or is fetching it, and no two
// hosts of one tree wait for each other. The tree only routes: a wrong answer costs time.
#pragma once

#include <bit>
#include <map>
#include <optional>
#include <vector>

#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

class SourceTree {
 public:
  struct Source {
    MemberIndex member = 0;
    unsigned depth = 0;  ///< Members between the source and the coordinator, the source included.
  };

  explicit SourceTree(MemberIndex coordinator) : places_{{coordinator}} {}

  /// `failed` is the source that `host` was given last, if that one did not send the file.
  Source assign(MemberIndex host, std::optional<MemberIndex> failed) {
    if (const auto found = place_of_.find(failed.value_or(host)); failed && found != place_of_.end()) {
      places_[found->second].failed = true;
      place_of_.erase(found);
    }
    const auto [own, is_new] = place_of_.try_emplace(host, places_.size());
    if (is_new) places_.push_back({host});
    std::size_t above = own->second / 2;
    while (places_[above].failed) above /= 2;
    return {places_[above].member, static_cast<unsigned>(std::bit_width(above))};
  }

 private:
  struct Place {
    MemberIndex member = 0;
    bool failed = false;
  };

  std::vector<Place> places_;  // Place n is below place n / 2.
  std::map<MemberIndex, std::size_t> place_of_;
};

}  // namespace gracetree::cluster
