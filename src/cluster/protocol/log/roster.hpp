// The machines that belong to the cluster, whether or not they are members now. It is part of the ledger.
//
// A host is listed when the operator adds it, or when it first joins on the strength of a cluster file.
// - An id that the roster has given out is never given again, and is never a place in a cluster file.
// - A removed host never joins again under its id and name.
#pragma once

#include <algorithm>
#include <map>

#include "cluster/protocol/log/coordinator_list.hpp"

namespace gracetree::protocol {

struct Listing {
  std::string name;
  std::string location;  ///< Its network address.
  std::uint16_t port = 0;
  std::string site;
  bool has_joined = false;
  /// The address that the operator has given it since, if any. `location` stays where it last joined.
  std::string assigned;

  friend bool operator==(const Listing&, const Listing&) = default;
  static void fields(auto& self, auto& visit) {
    visit(self.name, self.location, self.port, self.site, self.has_joined, self.assigned);
  }
};

/// Gives a new host an id. Only the root proposes it, as it does the next.
struct Enlist {
  Listing host;

  static void fields(auto& self, auto& visit) { visit(self.host); }
};

/// Passes over ids that a cluster file has and the log lacks, as after the log was restored from a backup.
struct SkipIds {
  Address through = 0;

  static void fields(auto& self, auto& visit) { visit(self.through); }
};

/// Forgets a host of which no incarnation is a member.
struct Unlist {
  Address id = 0;
  std::string name;
  std::uint64_t revoked_through = 0;  ///< Its certificates until then, in seconds since 1970.

  static void fields(auto& self, auto& visit) { visit(self.id, self.name, self.revoked_through); }
};

/// The operator's word on a listed host's address, which outranks every cluster file. It needs
/// FeatureLevel::k0_8.
struct Readdress {
  Address id = 0;
  std::string location;

  static void fields(auto& self, auto& visit) { visit(self.id, self.location); }
};

/// A coordinator's heap. A host's comes with its Join.
struct Resize {
  Address coordinator = 0;
  std::uint64_t heap_bytes = 0;

  static void fields(auto& self, auto& visit) { visit(self.coordinator, self.heap_bytes); }
};

class Roster {
 public:
  using Hosts = std::map<Address, Listing>;

  [[nodiscard]] bool accepts(const Enlist& enlist) const;
  [[nodiscard]] bool accepts(const SkipIds& skip) const { return skip.through >= next_id(); }
  [[nodiscard]] bool accepts(const Resize& resize) const {
    return heap_of(resize.coordinator) != resize.heap_bytes &&
           std::ranges::count(coordinators_.removed, resize.coordinator, &ListedCoordinator::id) == 0;
  }
  [[nodiscard]] bool accepts(const Readdress& change) const {
    return hosts_.contains(change.id) && hosts_.at(change.id).assigned != change.location;
  }
  [[nodiscard]] bool accepts(const Relist& change) const {
    return change.after == coordinators_.version && change.list.version > change.after &&
           change.list.is_sound();
  }
  [[nodiscard]] bool admits(const Identity& identity) const;
  /// `here` is the position of the batch.
  void enlist(const Listing& host, Position here);
  void unlist(const Unlist& unlist, Position here);
  void readdress(const Readdress& change, Position here);
  void relist(const CoordinatorList& list) {
    coordinators_ = list;
    for (const ListedCoordinator& removed : list.removed) heaps_.erase(removed.id);
  }
  void note_join(const Identity& identity, Position here);
  void skip(const SkipIds& skip) { highest_id_ = skip.through; }
  void resize(const Resize& resize) { heaps_[resize.coordinator] = resize.heap_bytes; }

  /// Empty while the coordinators are those of the first cluster file.
  [[nodiscard]] const CoordinatorList& coordinators() const { return coordinators_; }
  [[nodiscard]] const Hosts& hosts() const { return hosts_; }
  [[nodiscard]] std::size_t count_in(const std::string& site) const;
  /// The listed host that has the name of `host`, or else its address and port. Null if there is none.
  [[nodiscard]] const Hosts::value_type* rival_of(const Listing& host) const;
  [[nodiscard]] const std::vector<Unlist>& removed() const { return removed_; }
  /// Null if no host of that name has been removed.
  [[nodiscard]] const Unlist* last_removal(std::string_view name) const;
  [[nodiscard]] bool is_removed(Address id, std::string_view name) const;
  /// The last batch that changed hosts() or removed().
  [[nodiscard]] Position changed_at() const { return changed_at_; }
  /// The heaps that coordinators have logged.
  [[nodiscard]] const std::map<Address, std::uint64_t>& heaps() const { return heaps_; }
  [[nodiscard]] std::uint64_t heap_of(Address coordinator) const {
    return heaps_.contains(coordinator) ? heaps_.at(coordinator) : 0;
  }

  static void fields(auto& self, auto& visit) {
    visit(self.hosts_, self.removed_, self.highest_id_, self.changed_at_, self.heaps_, self.coordinators_);
  }
  /// Call it after decoding.
  void index();

 private:
  [[nodiscard]] Address next_id() const { return std::max(kFirstAddedId, highest_id_ + 1); }
  void list(Address id, const Listing& host, Position here);
  void note_change(Address id, Position here);

  Hosts hosts_;
  std::vector<Unlist> removed_;
  Address highest_id_ = 0;
  Position changed_at_;
  std::map<Address, std::uint64_t> heaps_;
  CoordinatorList coordinators_;

  std::map<std::string, std::size_t> site_sizes_;  ///< Derived from hosts_.
};

}  // namespace gracetree::protocol
