// What a rollback returns to, for each part of the application's data.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "cluster/protocol/log/files.hpp"
#include "gracetree/cluster_loader.hpp"

namespace gracetree::cluster {

/// kMaxParts below FeatureLevel::k0_8.
inline constexpr std::size_t kFewParts = 257;

/// A part's last load that took effect, other than a rollback.
struct LastLoad {
  protocol::Position position;  ///< Of its switch. None if there has been no load.
  std::optional<protocol::FileId>
      image;  ///< The part's snapshot from just before. Only coordinators need it.
  Part part = 0;

  bool operator==(const LastLoad&) const = default;
  static void fields(auto& self, auto& visit) {
    visit(self.position, self.image);
    if (visit.version() >= 4) visit(self.part);
  }
};

/// One for each part that has had a load, in order of part. Copies share the list.
class LastLoads {
 public:
  LastLoads() = default;
  explicit LastLoads(std::vector<LastLoad> loads) {
    std::erase_if(loads, [](const LastLoad& load) { return load.position == protocol::Position{}; });
    if (!std::ranges::is_sorted(loads, {}, &LastLoad::part)) std::ranges::sort(loads, {}, &LastLoad::part);
    loads_ = std::make_shared<const std::vector<LastLoad>>(std::move(loads));
  }

  [[nodiscard]] LastLoad of(Part part) const {
    const auto found = std::ranges::lower_bound(all(), part, {}, &LastLoad::part);
    return found != end() && found->part == part ? *found : LastLoad{.part = part};
  }
  /// It copies the list.
  void set(const LastLoad& load) {
    std::vector<LastLoad> next = all();
    const auto place = std::ranges::lower_bound(next, load.part, {}, &LastLoad::part);
    if (place != next.end() && place->part == load.part) {
      *place = load;
    } else {
      next.insert(place, load);
    }
    *this = LastLoads(std::move(next));
  }
  [[nodiscard]] const std::vector<LastLoad>& all() const {
    static const std::vector<LastLoad> none;
    return loads_ ? *loads_ : none;
  }
  [[nodiscard]] std::vector<LastLoad>::const_iterator begin() const { return all().begin(); }
  [[nodiscard]] std::vector<LastLoad>::const_iterator end() const { return all().end(); }
  [[nodiscard]] std::size_t size() const { return all().size(); }

  static void fields(const LastLoads& self, auto& visit) { visit(self.all()); }
  static void fields(LastLoads& self, auto& visit) {
    std::vector<LastLoad> loads;
    visit.version() >= 4 ? visit(loads) : visit(loads.emplace_back());
    self = LastLoads(std::move(loads));
  }
  void after_decode() const { protocol::require(size() <= kMaxParts, "too many parts"); }

 private:
  std::shared_ptr<const std::vector<LastLoad>> loads_;
};

}  // namespace gracetree::cluster
