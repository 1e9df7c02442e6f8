// Which of a list's rollback images a store has not flushed.
//
// The event loop asks often, and a list may have thousands of loads. So in a long list only the doubtful
// images are looked up: those that are new, those that were lacking, and at each tick a slice of the others.
#pragma once

#include <set>

#include "cluster/files/checkpoint_shelf.hpp"

namespace gracetree::cluster {

class ImageCheck {
 public:
  /// The list is now this one.
  void follow(const LastLoads& loads) {
    if (&loads.all() == &loads_.all()) return;
    auto known = loads_.begin();
    for (const LastLoad& load : loads) {
      while (known != loads_.end() && known->part < load.part) ++known;
      if (known == loads_.end() || *known != load) doubtful_.insert(load.part);
    }
    loads_ = loads;
  }

  void doubt_next_slice() {
    for (std::size_t left = std::min(kFewParts, loads_.size()); left > 0; --left)
      doubtful_.insert(loads_.all()[next_++ % loads_.size()].part);
  }

  /// Up to `most` of the loads whose images are lacking.
  std::vector<LastLoad> lacking(const FileStore& store, std::size_t most) {
    if (loads_.size() <= kFewParts) doubt_next_slice();
    std::vector<LastLoad> found;
    for (auto part = doubtful_.begin(); part != doubtful_.end() && found.size() < most;) {
      const LastLoad load = loads_.of(*part);
      if (has_image(store, load)) {
        part = doubtful_.erase(part);
      } else {
        found.push_back(load);
        ++part;
      }
    }
    return found;
  }

 private:
  LastLoads loads_;
  std::set<Part> doubtful_;
  std::size_t next_ = 0;
};

}  // namespace gracetree::cluster
