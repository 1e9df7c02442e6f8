// The coordinators as the log lists them, once one has been added or removed.
//
// A newcomer is first listed as a learner, which copies the log and the files, and counts towards nothing. A
// later list makes it a voter. Each member also stores the newest list that it has heard of, since a
// coordinator must know the others before there is a log to read.
#pragma once

#include "cluster/protocol/coordinators.hpp"

namespace gracetree::protocol {

/// Five, and one that is to replace another.
inline constexpr std::size_t kMostCoordinators = 6;

struct ListedCoordinator {
  Address id = 0;
  std::string name;
  std::string location;  ///< Its network address.
  std::uint16_t port = 0;
  std::uint16_t etcd_client_port = 0;
  std::uint16_t etcd_peer_port = 0;
  std::string site;
  bool votes = false;

  friend bool operator==(const ListedCoordinator&, const ListedCoordinator&) = default;
  static void fields(auto& self, auto& visit) {
    visit(self.id, self.name, self.location, self.port, self.etcd_client_port, self.etcd_peer_port, self.site,
          self.votes);
  }
};

struct CoordinatorList {
  std::uint64_t version = 0;  ///< It rises with each change. Zero stands for the first cluster file.
  std::vector<ListedCoordinator> listed;  ///< In the order of their ids.
  std::vector<ListedCoordinator> removed;

  /// Null unless that coordinator is listed.
  [[nodiscard]] const ListedCoordinator* find(std::string_view name) const {
    const auto found = std::ranges::find(listed, name, &ListedCoordinator::name);
    return found == listed.end() ? nullptr : &*found;
  }
  [[nodiscard]] bool has_removed(std::string_view name) const {
    return std::ranges::count(removed, name, &ListedCoordinator::name) != 0;
  }
  [[nodiscard]] bool is_sound() const {
    return std::ranges::any_of(listed, &ListedCoordinator::votes) && listed.size() <= kMostCoordinators &&
           std::ranges::is_sorted(listed, {}, &ListedCoordinator::id);
  }
  [[nodiscard]] Coordinators addresses(std::uint32_t founders) const {
    std::vector<Address> voters;
    std::vector<Address> all;
    for (const ListedCoordinator& each : listed) {
      if (each.votes) voters.push_back(each.id);
      all.push_back(each.id);
    }
    return {founders, std::move(voters), std::move(all)};
  }

  friend bool operator==(const CoordinatorList&, const CoordinatorList&) = default;
  static void fields(auto& self, auto& visit) { visit(self.version, self.listed, self.removed); }
};

/// Replaces the list, if that is still at the version `after`. Only the root proposes it. It needs
/// FeatureLevel::k0_8.
struct Relist {
  std::uint64_t after = 0;
  CoordinatorList list;

  static void fields(auto& self, auto& visit) { visit(self.after, self.list); }
};

}  // namespace gracetree::protocol
