// How a host joins, leaves, and releases its earlier incarnations.
#include "cluster/protocol/host/machine.hpp"

namespace gracetree::protocol {

void HostMachine::take_seat(const Ledger& ledger, Time now) {
  if (is_checkpointer()) return;
  has_namesake_ = !ledger.namesakes(self_.name, self_.incarnation).empty();
  if (const std::optional<Departure> why = ledger.departure(self_.incarnation)) {
    finish(*why, now);
  } else if (const Member* self = member()) {
    std::vector<Address> addresses;
    const std::vector<const Member*> ancestors = ledger.ancestors(*self, config_);
    for (const Member* above : ancestors) {
      const Identity& relay = above->identity;
      if (!ledger.standing(relay.incarnation).slow && std::ranges::count(avoided_, relay.address) == 0)
        addresses.push_back(relay.address);
    }
    std::vector<Address> backups;
    std::vector<Address> sources;
    const auto offer = [&](const Identity& relay) {
      if (relay.address != self_.address && !ledger.standing(relay.incarnation).named() &&
          std::ranges::count(sources, relay.address) == 0)
        sources.push_back(relay.address);
    };
    if (!ancestors.empty()) offer(ancestors.front()->identity);
    for (const Member* backup : ledger.backups(*self, config_)) {
      offer(backup->identity);
      if (!ledger.standing(backup->identity.incarnation).slow) backups.push_back(backup->identity.address);
    }
    finder_.seat(std::move(addresses), now, ledger.seating().detours(*self), std::move(backups));
    std::vector<Address> spares = SpareGateway::choose(ledger, *self);
    spare_.appoint(std::ranges::count(spares, self_.address) != 0);
    backups_.note_spare_gateways(ancestors.empty() ? std::vector<Address>() : std::move(spares));
    finder_.note_sound_backups(sources);
    backups_.choose_among(
        std::move(sources),
        !ancestors.empty() && ledger.standing(ancestors.front()->identity.incarnation).behind);
  }
}

std::vector<Control> HostMachine::prove_gone(const std::vector<Identity>& namesakes) {
  std::vector<Control> removals;
  for (const Identity& earlier : namesakes) {
    if (earlier.name != self_.name || earlier.incarnation == self_.incarnation) continue;
    if (!driver_.proves_gone(earlier)) continue;
    const auto booted = std::chrono::ceil<Config::Milliseconds>(driver_.booted_ago(earlier));
    removals.emplace_back(Remove{earlier.incarnation, Departure::kProvenGone,
                                 static_cast<std::uint64_t>(booted.count()), driver_.root_boot()});
  }
  return removals;
}

void HostMachine::retry_now() {
  sender_.leave_direct_route();
  outbox_.rewind();
  retried_at_ = kLongAgo;
}

void HostMachine::request_controls(const Ledger& ledger) {
  duty_.retry(ledger);
  if (const std::optional<Withdraw> withdraw = outbox_.withdrawal(ledger)) sender_.request(*withdraw);
  if (namesakes_clear_at_ != ledger.members_changed_at()) {
    const std::vector<Identity> namesakes = ledger.namesakes(self_.name, self_.incarnation);
    if (namesakes.empty()) namesakes_clear_at_ = ledger.members_changed_at();
    for (Control& removal : prove_gone(namesakes)) sender_.request(std::move(removal));
  }
  const Member* self = member();
  // With its predecessor removed first, a newcomer can give exact answers to clients that resend.
  const bool may_join = chase_.is_over() && !driver_.proof_pending();
  if (is_leaving()) {
    // Only a running host can release its earlier incarnations.
    const bool alone = namesakes_clear_at_ == ledger.members_changed_at();
    if (alone && outbox_.drained() && duty_.idle())
      sender_.request(Remove{self_.incarnation, Departure::kLeft});
  } else if (self != nullptr ? self->identity.session < self_.session : may_join) {
    sender_.request(Join{self_, ledger.point().position, config_.application});
  } else if (self != nullptr && self->identity.session > self_.session) {
    complain("a later agent has taken over this incarnation");
  }
}

}  // namespace gracetree::protocol
