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

void Roster::enlist(const Listing& host, Position here) { list(next_id(), host, here); }

void Roster::list(Address id, const Listing& host, Position here) {
  const bool is_new = hosts_.insert_or_assign(id, host).second;
  if (is_new) {
    ++site_sizes_[host.site];
  } else {
    index();
  }
  note_change(id, here);
}

void Roster::index() {
  site_sizes_.clear();
  for (const auto& [id, host] : hosts_) ++site_sizes_[host.site];
}

std::size_t Roster::count_in(const std::string& site) const {
  const auto found = site_sizes_.find(site);
  return found == site_sizes_.end() ? 0 : found->second;
}

void Roster::unlist(const Unlist& unlist, Position here) {
  std::erase_if(hosts_, [&](const auto& each) { return each.second.name == unlist.name; });
  index();
  removed_.push_back(unlist);
  // Members keep the revocations on their disks for good.
  if (removed_.size() > kMaxMembers) removed_.erase(removed_.begin());
  note_change(unlist.id, here);
}

void Roster::readdress(const Readdress& change, Position here) {
  hosts_.at(change.id).assigned = change.location;
  note_change(change.id, here);
}

void Roster::note_join(const Identity& identity, Position here) {
  // The ledger that such a release stored lists nobody, and a replay of its log must agree.
  if (identity.is_of_earlier_release()) return;
  Listing listing{identity.name, identity.location, identity.port, identity.site, true};
  const auto listed = hosts_.find(identity.address);
  if (listed != hosts_.end() && listed->second.name == identity.name)
    listing.assigned = listed->second.assigned;
  if (listed == hosts_.end() || listed->second != listing) list(identity.address, listing, here);
}

const Roster::Hosts::value_type* Roster::rival_of(const Listing& host) const {
  const Hosts::value_type* neighbour = nullptr;
  for (const auto& each : hosts_) {
    if (each.second.name == host.name) return &each;
    const std::string& address = each.second.assigned.empty() ? each.second.location : each.second.assigned;
    if (each.second.port == host.port && address == host.location) neighbour = &each;
  }
  return neighbour;
}

const Unlist* Roster::last_removal(std::string_view name) const {
  const auto last = std::ranges::find(removed_.rbegin(), removed_.rend(), name, &Unlist::name);
  return last == removed_.rend() ? nullptr : &*last;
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
