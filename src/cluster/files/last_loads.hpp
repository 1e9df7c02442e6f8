// What a rollback returns to, for each part of the application's data.
#pragma once

#include "cluster/protocol/log/files.hpp"
#include "gracetree/cluster_loader.hpp"

namespace gracetree::cluster {

/// A part's last load that took effect, other than a rollback.
struct LastLoad {
  protocol::Position position;  ///< Of its switch. None if there has been no load.
  std::optional<protocol::FileId>
      image;  ///< The part's snapshot from just before. Only coordinators need it.
  Part part = 0;

  static void fields(auto& self, auto& visit) {
    visit(self.position, self.image);
    if (visit.version() >= 4) visit(self.part);
  }
};

/// One for each part that has had a load.
class LastLoads {
 public:
  [[nodiscard]] LastLoad of(Part part) const {
    const auto found = std::ranges::find(loads_, part, &LastLoad::part);
    return found != loads_.end() ? *found : LastLoad{.part = part};
  }
  void set(const LastLoad& load) {
    std::erase_if(loads_, [&](const LastLoad& each) { return each.part == load.part; });
    if (load.position != protocol::Position{}) loads_.push_back(load);
  }
  [[nodiscard]] auto begin() const { return loads_.begin(); }
  [[nodiscard]] auto end() const { return loads_.end(); }
  [[nodiscard]] std::size_t size() const { return loads_.size(); }

  static void fields(const LastLoads& self, auto& visit) { visit(self.loads_); }
  static void fields(LastLoads& self, auto& visit) {
    if (visit.version() >= 4) return visit(self.loads_);
    LastLoad only;
    visit(only);
    self.set(only);
  }
  void after_decode() const { protocol::require(loads_.size() <= kMaxParts, "too many parts"); }

 private:
  std::vector<LastLoad> loads_;
};

}  // namespace gracetree::cluster
