// How a standby learns that the root's office is vacant, without waiting for a timeout.
//
// Either the root says that it has resigned, or a majority of the coordinators find that its process has
// gone. Neither is trusted for safety: a claim is conditional on the head, whatever prompted it.
//
// One broken connection shows little, since a root resets its links to those that it has not heard. So a
// standby dials again, and takes the root for gone only if that fails too. It then tells the other standbys,
// because a firewall may refuse one of them alone. A standby that has gone with the root gets no turn.
#pragma once

#include "cluster/protocol/coordinator/coordinator.hpp"
#include "cluster/protocol/poll_clock.hpp"
#include "cluster/protocol/wire/messages.hpp"

namespace gracetree::protocol {

class VacancyWatch {
 public:
  struct Vacant {
    Time since;
    std::uint32_t rank = 0;  ///< How many standbys claim before this one.
    Summons summons = Summons::kByTransfer;
  };

  VacancyWatch(const Config& config, Address self, Network& network)
      : config_(config), self_(self), network_(network) {}

  /// That coordinator has shown that it is at work as the root.
  void note_root(Address root, Epoch epoch);
  /// A connection to the root has broken, or could not be made.
  void note_unreachable(Time now);
  /// The same for another standby.
  void note_unreachable_standby(Address standby, Time now);
  /// Call note_root() first for a resignation, unless has_resigned() already.
  void receive(Address from, Epoch epoch, const Vacancy& vacancy, Time now);

  /// Empty while the last known root may still be at work.
  [[nodiscard]] const std::optional<Vacant>& vacant() const { return vacant_; }
  /// What that root sent or wrote before it resigned may still arrive, and is no sign of life.
  [[nodiscard]] bool has_resigned(Epoch epoch) const { return resigned_ && epoch == epoch_; }

 private:
  void count_witnesses(Time now);
  [[nodiscard]] bool is_witness(Address each, Time now) const;
  [[nodiscard]] Vacant place_among_standbys(Address root, Address first, Summons summons, Time now) const;

  const Config& config_;
  const Address self_;
  Network& network_;
  std::optional<Address> root_;
  Epoch epoch_;
  bool resigned_ = false;
  unsigned failures_ = 0;                   ///< Of connections to the root, since it was last heard.
  std::map<Address, Time> found_gone_at_;   ///< By coordinator.
  std::map<Address, Time> unreachable_at_;  ///< By standby.
  std::optional<Vacant> vacant_;
};

}  // namespace gracetree::protocol
