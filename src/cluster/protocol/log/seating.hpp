// The members of a ledger, and the tree that they form.
//
// Hosts with no site form one tree under the root. Each site has a tree of its own, whose top level is two
// gateways, so a batch enters the site twice. Those below a gateway fall back on the other before they look
// outside. A few sites hang from the root, and the rest from other sites' gateways. The logged Routes say
// which. Until there are any, the sites go by their names.
// - The order of `members_` within a site is the order of its seats, so the stored list gives the whole tree.
// - A site's last member takes a seat that falls empty, so only that seat's children move.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <unordered_map>

#include "cluster/protocol/log/routes.hpp"
#include "cluster/protocol/member_set.hpp"

namespace gracetree::protocol {

struct Member {
  Identity identity;
  MemberBit slot = 0;
  Position joined_at;
  Position session_at;  ///< Where its current session began.
  Sequence accepted;    ///< That session's records through this are in the log, or were withdrawn.
  bool cloned = false;  ///< See Cloned.

  static void fields(auto& self, auto& visit) {
    visit(self.identity, self.slot, self.joined_at, self.session_at, self.accepted);
    if (visit.version() >= 3) visit(self.cloned);
  }
};

/// The tree of one site, or of the hosts that have none.
struct TreeShape {
  std::uint32_t top = 0;  ///< Seats in the first level.
  std::uint32_t fanout = 0;

  friend bool operator==(TreeShape, TreeShape) = default;
};

/// The default for so many hosts. Each child costs its parent a copy of the log, and the busiest parent sets
/// the rate. So a fleet grows in depth once it is six wide. See journal/tree-shape-and-pacing.md.
TreeShape shape_for(std::size_t hosts, std::string_view site = {});

class Seating {
 public:
  static constexpr std::uint32_t kGateways = 2;
  /// The most that hang from the root, unless `root_fanout` is set, and from one site.
  static constexpr std::size_t kSitesUnderRoot = 5;
  static constexpr std::size_t kSitesUnderSite = 4;

  struct Site {
    std::string name;
    std::vector<MemberBit> seats;
    std::optional<std::size_t> above;  ///< Its place in sites(), by the routes. None for the root.
  };

  /// Its slot must be free.
  void seat(Member member);
  /// These three take a member's incarnation.
  void unseat(Incarnation incarnation);
  Member& at(Incarnation incarnation) { return members_[places_[find(incarnation)->slot].index]; }
  /// The member keeps its seat, unless it has changed its site.
  void set_identity(const Identity& identity);
  void follow(const Routes& routes);

  [[nodiscard]] const std::vector<Route>& routes() const { return routes_; }
  [[nodiscard]] const std::vector<Site>& sites() const { return sites_; }
  [[nodiscard]] const std::vector<Member>& members() const { return members_; }
  [[nodiscard]] const MemberSet& slots() const { return slots_; }
  [[nodiscard]] const Member* find(Incarnation incarnation) const;
  [[nodiscard]] const Member& in_slot(MemberBit slot) const { return members_[places_[slot].index]; }
  /// In seat order, level by level. A level's seats are dealt in turn to those of the level above.
  [[nodiscard]] std::span<const MemberBit> seats_of(std::string_view site) const;
  [[nodiscard]] std::size_t seat_of(const Member& member) const { return places_[member.slot].seat; }
  /// Whom the member asks to be its parent, best first, without the root. `shape` is that of its site.
  [[nodiscard]] std::vector<const Member*> ancestors(const Member& member, TreeShape shape,
                                                     std::size_t sites_under_root) const;
  /// A few relays beside the member's proper parent, in other branches of the tree. Siblings get different
  /// ones. They sit as high as that parent does, so taking one for a parent makes no cycle. The exception is
  /// a gateway's partner. If two partners take each other at the same moment, their depths count up and they
  /// part again.
  [[nodiscard]] std::vector<const Member*> backups(const Member& member, TreeShape shape,
                                                   std::size_t sites_under_root) const;
  /// A few others that may reach a root which the member cannot: the top seats of its own site and of the
  /// rest.
  [[nodiscard]] std::vector<Address> detours(const Member& member) const;
  [[nodiscard]] std::vector<Identity> namesakes(std::string_view name, Incarnation except) const;
  /// The names that several members have.
  [[nodiscard]] const std::set<std::string>& shared_names() const { return shared_names_; }
  /// Zero if no member has told its heap.
  [[nodiscard]] std::uint64_t smallest_heap() const { return heaps_.empty() ? 0 : heaps_.begin()->first; }

  /// What a ledger stores. After decoding into it, call index().
  static auto& stored(auto& self) { return self.members_; }
  static auto& stored_routes(auto& self) { return self.routes_; }
  /// Throws Malformed.
  void index();

 private:
  struct Place {
    std::uint32_t index = 0;  ///< In members_.
    std::uint32_t seat = 0;   ///< In its site.
  };

  /// Where that site is in sites_, or would be.
  [[nodiscard]] std::size_t find_site(std::string_view name) const;
  [[nodiscard]] std::size_t serving_seat(const Member& member) const;
  /// The sites on the way from that one to the root, nearest first.
  [[nodiscard]] std::vector<std::size_t> sites_above(std::size_t site, std::size_t sites_under_root) const;
  void link_sites();
  void take_last_seat(std::size_t index);
  void swap_seats(Site& site, std::size_t a, std::size_t b);
  void count_in(const Member& member);
  void count_out(const Member& member);

  std::vector<Member> members_;
  std::vector<Route> routes_;

  // Derived from the above.
  MemberSet slots_;
  std::vector<Place> places_;  ///< By slot.
  std::vector<Site> sites_;    ///< By name. None is empty.
  std::unordered_map<std::uint64_t, MemberBit> slot_of_incarnation_;
  std::set<std::pair<std::string, MemberBit>> names_;
  std::set<std::string> shared_names_;
  std::map<std::uint64_t, std::size_t> heaps_;  ///< How many members have each size.
};

}  // namespace gracetree::protocol
