// Who the coordinators are, as one machine knows them.
//
// The founders have the first addresses. One that is added later gets an address from a range that no host
// has, and no address is given twice. So an address shows by itself whether it is a coordinator's.
#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

#include "cluster/protocol/types.hpp"

namespace gracetree::protocol {

inline constexpr Address kFirstAddedCoordinator = 3'000'000'000;
inline constexpr Address kLastAddedCoordinator = kFirstAddedCoordinator + 1'000'000;

constexpr bool is_added_coordinator(Address address) {
  return kFirstAddedCoordinator <= address && address <= kLastAddedCoordinator;
}

class Coordinators {
 public:
  /// A cluster that still has just the coordinators that it began with.
  Coordinators(std::uint32_t founders) : founders_(founders), voters_(founders) {  // NOLINT(*-explicit-*)
    std::iota(voters_.begin(), voters_.end(), Address{0});
    all_ = voters_;
  }
  /// Both lists are in the order of addresses. `all` also has the newcomers, which do not vote yet.
  Coordinators(std::uint32_t founders, std::vector<Address> voters, std::vector<Address> all)
      : founders_(founders), voters_(std::move(voters)), all_(std::move(all)) {}

  /// Whether the address is a coordinator's, even that of one which has been removed or is not known yet.
  [[nodiscard]] bool is_one(Address address) const {
    return address < founders_ || is_added_coordinator(address);
  }
  [[nodiscard]] bool votes(Address address) const { return std::ranges::count(voters_, address) != 0; }
  [[nodiscard]] bool lists(Address address) const { return std::ranges::count(all_, address) != 0; }
  /// How many the cluster began with, which is also the address of its first host.
  [[nodiscard]] std::uint32_t founders() const { return founders_; }
  /// Only these may be the root, and only their disks count as copies.
  [[nodiscard]] const std::vector<Address>& voters() const { return voters_; }
  [[nodiscard]] const std::vector<Address>& all() const { return all_; }
  [[nodiscard]] std::size_t majority() const { return voters_.size() / 2 + 1; }
  [[nodiscard]] bool is_lone() const { return voters_.size() == 1; }
  /// Every voter, beginning at `first` or else the next after it, and going round.
  [[nodiscard]] std::vector<Address> round_from(Address first) const {
    std::vector<Address> order = voters_;
    std::rotate(order.begin(), std::ranges::lower_bound(order, first), order.end());
    return order;
  }

  bool operator==(const Coordinators&) const = default;

 private:
  std::uint32_t founders_;
  std::vector<Address> voters_;
  std::vector<Address> all_;
};

}  // namespace gracetree::protocol
