#include "cluster/protocol/log/seating.hpp"

#include <algorithm>
#include <utility>

namespace gracetree::protocol {
namespace {

constexpr std::uint32_t kLeastFanout = 4;
constexpr std::uint32_t kMostFanout = 6;
constexpr unsigned kUsualLevels = 3;
constexpr std::size_t kDetourTurns = 8;
constexpr std::size_t kBackups = 4;

std::size_t seats_in(TreeShape shape, unsigned levels) {
  std::size_t seats = 0;
  for (; levels > 0; --levels) seats = shape.top + seats * shape.fanout;
  return seats;
}

/// The seats above `seat`, nearest first, in a tree whose top level has `width` seats.
std::vector<std::size_t> seats_above(std::size_t seat, std::size_t width, std::size_t fanout) {
  std::size_t level = 0;  // Its first seat.
  for (; seat >= level + width; width *= fanout) level += width;
  std::vector<std::size_t> above;
  for (const std::size_t place = seat - level; level > 0;) {
    width /= fanout;
    level -= width;
    above.push_back(level + place % width);
  }
  return above;
}

/// Seats of the level above `seat` that have another top seat above them than it has, if there is another.
std::vector<std::size_t> seats_beside_parent(std::size_t seat, TreeShape shape) {
  std::size_t level = 0;  // The first seat of the parent's level.
  std::size_t width = shape.top;
  for (; seat >= level + width + width * shape.fanout; width *= shape.fanout) level += width;
  const std::size_t place = seat - level - width;
  // Seats that are a multiple of `top` apart share their top seat.
  const std::size_t choices = shape.top > 1 ? width - width / shape.top : width - 1;
  std::vector<std::size_t> seats;
  for (std::size_t i = 0; i < std::min(kBackups, choices); ++i) {
    // Neighbouring seats may be in one rack, so the choices alternate between the two halves.
    const std::size_t choice = (place / width + i / 2 + i % 2 * ((choices + 1) / 2)) % choices;
    const std::size_t distance = 1 + choice + (shape.top > 1 ? choice / (shape.top - 1) : 0);
    seats.push_back(level + (place + distance) % width);
  }
  return seats;
}

}  // namespace

TreeShape shape_for(std::size_t hosts, std::string_view site) {
  for (unsigned levels = kUsualLevels;; ++levels) {
    for (std::uint32_t fanout = kLeastFanout; fanout <= kMostFanout; ++fanout) {
      const TreeShape shape{site.empty() ? fanout : Seating::kGateways, fanout};
      if (hosts <= seats_in(shape, levels)) return shape;
    }
  }
}

void Seating::seat(Member member) {
  const bool opens_a_site = seats_of(member.identity.site).empty();
  members_.push_back(std::move(member));
  take_last_seat(members_.size() - 1);
  if (opens_a_site) link_sites();
  const Identity& identity = members_.back().identity;
  if (!identity.near_root) return;
  Site& site = sites_[find_site(identity.site)];
  const auto ordinary = std::find_if(site.seats.begin(), site.seats.end() - 1,
                                     [this](MemberBit slot) { return !in_slot(slot).identity.near_root; });
  swap_seats(site, places_[*ordinary].seat, site.seats.size() - 1);
}

void Seating::unseat(Incarnation incarnation) {
  const MemberBit slot = at(incarnation).slot;
  const auto site = sites_.begin() + static_cast<std::ptrdiff_t>(find_site(in_slot(slot).identity.site));
  swap_seats(*site, places_[slot].seat, site->seats.size() - 1);
  site->seats.pop_back();
  if (site->seats.empty()) {
    sites_.erase(site);
    link_sites();
  }
  count_out(in_slot(slot));
  slots_.erase(slot);
  slot_of_incarnation_.erase(incarnation.value);
  for (auto later = members_.erase(members_.begin() + places_[slot].index); later != members_.end(); ++later)
    --places_[later->slot].index;
}

void Seating::set_identity(const Identity& identity) {
  Member& member = at(identity.incarnation);
  if (member.identity.site == identity.site && member.identity.near_root == identity.near_root) {
    count_out(member);
    member.identity = identity;
    return count_in(member);
  }
  Member moved = member;
  moved.identity = identity;
  unseat(identity.incarnation);
  seat(std::move(moved));
}

void Seating::follow(const Routes& routes) {
  routes_ = routes.sites;
  for (Site& site : sites_) site.above.reset();
  link_sites();
}

// The routes may name a site that has lost its last member, and lack one that is new.
void Seating::link_sites() {
  if (routes_.empty()) return;
  std::map<std::string_view, std::optional<std::size_t>> serving{{"", std::nullopt}};
  std::vector<std::size_t> linked;
  for (const Route& route : routes_) {
    std::optional<std::size_t> site = serving.at(route.above);
    if (!seats_of(route.site).empty()) {
      linked.push_back(find_site(route.site));
      sites_[linked.back()].above = std::exchange(site, linked.back());
    }
    serving.emplace(route.site, site);
  }
  std::size_t unrouted = 0;
  for (std::size_t site = 0; site < sites_.size(); ++site) {
    if (serving.contains(sites_[site].name)) continue;
    sites_[site].above = linked.empty() ? std::nullopt : std::optional(linked[unrouted++ / kSitesUnderSite]);
    linked.push_back(site);
  }
}

std::vector<std::size_t> Seating::sites_above(std::size_t site, std::size_t sites_under_root) const {
  std::vector<std::size_t> above;
  if (routes_.empty()) {
    const std::size_t first_named = sites_.front().name.empty() ? 1 : 0;
    above = seats_above(site - first_named, sites_under_root, kSitesUnderSite);
    for (std::size_t& each : above) each += first_named;
  }
  for (auto next = sites_[site].above; next; next = sites_[*next].above) above.push_back(*next);
  return above;
}

const Member* Seating::find(Incarnation incarnation) const {
  const auto found = slot_of_incarnation_.find(incarnation.value);
  return found == slot_of_incarnation_.end() ? nullptr : &in_slot(found->second);
}

std::span<const MemberBit> Seating::seats_of(std::string_view site) const {
  const std::size_t found = find_site(site);
  if (found == sites_.size() || sites_[found].name != site) return {};
  return sites_[found].seats;
}

// A machine serves the children of every seat that has its name, so it sits in the first of those. Otherwise
// two machines that await a fence could each sit below the other's earlier incarnation.
std::size_t Seating::serving_seat(const Member& member) const {
  std::size_t seat = places_[member.slot].seat;
  for (const Identity& other : namesakes(member.identity.name, member.identity.incarnation)) {
    if (other.site == member.identity.site && other.address == member.identity.address)
      seat = std::min<std::size_t>(seat, places_[find(other.incarnation)->slot].seat);
  }
  return seat;
}

std::vector<const Member*> Seating::ancestors(const Member& member, TreeShape shape,
                                              std::size_t sites_under_root) const {
  const std::size_t own = find_site(member.identity.site);
  const Site& site = sites_[own];
  std::vector<const Member*> result;
  std::size_t top = serving_seat(member);
  for (const std::size_t seat : seats_above(top, shape.top, shape.fanout)) {
    result.push_back(&in_slot(site.seats[seat]));
    top = seat;
  }
  if (site.name.empty()) return result;
  if (!result.empty()) result.push_back(&in_slot(site.seats[(top + 1) % kGateways]));

  for (const std::size_t above : sites_above(own, sites_under_root)) {
    const std::vector<MemberBit>& seats = sites_[above].seats;
    result.push_back(&in_slot(seats[top % seats.size()]));
  }
  return result;
}

std::vector<const Member*> Seating::backups(const Member& member, TreeShape shape,
                                            std::size_t sites_under_root) const {
  const std::size_t own = serving_seat(member);
  std::vector<const Member*> result;
  if (own >= shape.top) {
    const std::span<const MemberBit> seats = seats_of(member.identity.site);
    for (const std::size_t seat : seats_beside_parent(own, shape)) result.push_back(&in_slot(seats[seat]));
  } else if (const std::vector<const Member*> above = ancestors(member, shape, sites_under_root);
             !above.empty()) {
    // A gateway hangs from a gateway of another site. It falls back on its own partner, and on that one's.
    const std::span<const MemberBit> near = seats_of(member.identity.site);
    if (near.size() >= kGateways) result.push_back(&in_slot(near[(own + 1) % kGateways]));
    const std::span<const MemberBit> seats = seats_of(above.front()->identity.site);
    if (seats.size() >= kGateways) result.push_back(&in_slot(seats[(own + 1) % kGateways]));
  }
  return result;
}

std::vector<Address> Seating::detours(const Member& member) const {
  std::vector<Address> result;
  const auto add = [&](const Member& other) {
    const Address address = other.identity.address;
    if (address != member.identity.address && std::ranges::count(result, address) == 0)
      result.push_back(address);
  };
  const std::span<const MemberBit> near = seats_of(member.identity.site);
  for (std::size_t turn = 0; turn < kDetourTurns; ++turn) {
    add(in_slot(near[turn % near.size()]));
    const std::vector<MemberBit>& far = sites_[turn % sites_.size()].seats;
    add(in_slot(far[turn / sites_.size() % far.size()]));
  }
  return result;
}

std::vector<Identity> Seating::namesakes(std::string_view name, Incarnation except) const {
  std::vector<Identity> result;
  for (auto each = names_.lower_bound({std::string(name), 0}); each != names_.end() && each->first == name;
       ++each) {
    if (const Identity& identity = in_slot(each->second).identity; identity.incarnation != except)
      result.push_back(identity);
  }
  return result;
}

void Seating::index() {
  for (std::size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    require(member.slot < kMaxMembers && !slots_.contains(member.slot),
            "a slot is out of range or taken twice");
    require(find(member.identity.incarnation) == nullptr, "a member is listed twice");
    require(member.joined_at != Position{}, "a member never joined");
    take_last_seat(index);
  }
  require(Routes{routes_}.form_a_tree(), "the routes between sites form no tree");
  link_sites();
}

std::size_t Seating::find_site(std::string_view name) const {
  return static_cast<std::size_t>(std::ranges::lower_bound(sites_, name, std::less<>(), &Site::name) -
                                  sites_.begin());
}

void Seating::take_last_seat(std::size_t index) {
  const Member& member = members_[index];
  auto site = sites_.begin() + static_cast<std::ptrdiff_t>(find_site(member.identity.site));
  if (site == sites_.end() || site->name != member.identity.site)
    site = sites_.insert(site, Site{.name = member.identity.site});
  if (member.slot >= places_.size()) places_.resize(member.slot + 1);
  places_[member.slot] = {static_cast<std::uint32_t>(index), static_cast<std::uint32_t>(site->seats.size())};
  site->seats.push_back(member.slot);
  slots_.insert(member.slot);
  slot_of_incarnation_[member.identity.incarnation.value] = member.slot;
  count_in(member);
}

void Seating::swap_seats(Site& site, std::size_t a, std::size_t b) {
  if (a == b) return;
  Place& first = places_[site.seats[a]];
  Place& second = places_[site.seats[b]];
  std::swap(members_[first.index], members_[second.index]);
  std::swap(first, second);
  std::swap(site.seats[a], site.seats[b]);
}

void Seating::count_in(const Member& member) {
  if (!namesakes(member.identity.name, member.identity.incarnation).empty())
    shared_names_.insert(member.identity.name);
  names_.emplace(member.identity.name, member.slot);
  if (member.identity.heap_bytes != 0) ++heaps_[member.identity.heap_bytes];
}

void Seating::count_out(const Member& member) {
  names_.erase({member.identity.name, member.slot});
  if (namesakes(member.identity.name, {}).size() < 2) shared_names_.erase(member.identity.name);
  const auto heap = heaps_.find(member.identity.heap_bytes);
  if (heap == heaps_.end()) return;
  --heap->second;
  if (heap->second == 0) heaps_.erase(heap);
}

}  // namespace gracetree::protocol
