#include "cluster/protocol/log/roster.hpp"

#include <algorithm>

namespace gracetree::protocol {

bool Roster::accepts(const Enlist& enlist) const {
  return hosts_.size() < kMaxMembers && rival_of(enlist.host) == nullptr;
}

bool Roster::admits(const Identity& identity) const {
  const auto listed = hosts_.find(identity.address);
  // A place in the cluster file may be given to another name, but an added host's id is its own.
  const bool is_anothers =
      identity.address >= kFirstAddedId && listed != hosts_.end() && listed->second.name != identity.name;
  return !is_anothers && !is_removed(identity.address, identity.name);
}

void Roster::enlist(const Listing& host, Position here) {
  const Address id = std::max(kFirstAddedId, highest_id_ + 1);
  hosts_[id] = host;
  note_change(id, here);
}

void Roster::unlist(const Unlist& unlist, Position here) {
  std::erase_if(hosts_, [&](const auto& each) { return each.second.name == unlist.name; });
  removed_.push_back(unlist);
  // Members keep the revocations on their disks for good.
  if (removed_.size() > kMaxMembers) removed_.erase(removed_.begin());
  note_change(unlist.id, here);
}

void Roster::note_join(const Identity& identity, Position here) {
  // The ledger that such a release stored lists nobody, and a replay of its log must agree.
  if (identity.is_of_earlier_release()) return;
  const Listing listing{identity.name, identity.location, identity.port, identity.site, true};
  Listing& listed = hosts_[identity.address];
  if (listed == listing) return;
  listed = listing;
  note_change(identity.address, here);
}

const Roster::Hosts::value_type* Roster::rival_of(const Listing& host) const {
  const Hosts::value_type* neighbour = nullptr;
  for (const auto& each : hosts_) {
    if (each.second.name == host.name) return &each;
    if (each.second.port == host.port && each.second.location == host.location) neighbour = &each;
  }
  return neighbour;
}

bool Roster::is_removed(Address id, std::string_view name) const {
  return std::ranges::any_of(removed_,
                             [&](const Unlist& each) { return each.id == id && each.name == name; });
}

void Roster::note_change(Address id, Position here) {
  highest_id_ = std::max(highest_id_, id);
  changed_at_ = here;
}

}  // namespace gracetree::protocol
