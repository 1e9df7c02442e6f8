// Who the other members are, and where they listen. Any thread may use it.
//
// Three sources, of which the first that knows a member counts:
//  1. The log, for a host that `host add` admitted, or that `host set-address` has moved.
//  2. This member's cluster file.
//  3. The log's coordinators and other hosts, and then what a peer has said of itself or a coordinator has
//  said of it.
// A member that is behind the log has not heard of a newcomer. So a peer that no source knows is accepted if
// its certificate was issued for a host of this very cluster.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "cluster/io/known_coordinators.hpp"

namespace gracetree::cluster {

/// Each Member that it takes or gives has its `id` set.
class Directory {
 public:
  using Members = std::map<MemberId, Member>;

  /// What the log says.
  struct Logged {
    Members added;
    Members others;
    std::set<std::pair<MemberId, std::string>> removed;
  };

  explicit Directory(const Config& config);

  void follow(Logged logged);
  /// Takes the list if it is later than the one that it has, and returns whether it was.
  bool follow(const CoordinatorList& list);
  /// That list is on this member's disk.
  void note_stored(const CoordinatorList& list);
  void note_hearsay(const Member& member);
  void forget_hearsay(MemberId id);

  [[nodiscard]] protocol::Coordinators coordinators() const;
  [[nodiscard]] CoordinatorList coordinator_list() const;
  /// The last list that has been stored, by which etcd goes. It lists nobody while only a cluster file is at
  /// hand, and that cannot say who votes.
  [[nodiscard]] CoordinatorList stored_coordinators() const;
  [[nodiscard]] std::optional<Member> find(MemberId id) const;
  /// Where to look for the member: where `find` says, and then where it last joined, if that is elsewhere.
  /// A coordinator never joins, so its second home is where it was last heard of.
  [[nodiscard]] std::vector<Member> homes(MemberId id) const;
  [[nodiscard]] std::optional<Member> find_heard(MemberId id) const;
  [[nodiscard]] std::string name_of(MemberId id) const;
  [[nodiscard]] bool is_removed(const Member& member) const;
  /// The member, if the operator has listed it: by `host add` or `host set-address`, or in this cluster file.
  [[nodiscard]] std::optional<Member> find_listed(MemberId id) const;
  /// The hosts of the log and the cluster file, whether or not they have joined, by id.
  [[nodiscard]] std::vector<Member> hosts() const;

 private:
  [[nodiscard]] std::optional<Member> first_of(std::initializer_list<const Members*> sources,
                                               MemberId id) const;

  mutable std::mutex mutex_;  // Guards the rest.
  protocol::Coordinators coordinators_;
  CoordinatorList list_;
  CoordinatorList stored_;
  Members listed_coordinators_;  // Of list_, with the removed ones.
  Members file_;
  Logged logged_;
  Members hearsay_;
};

}  // namespace gracetree::cluster
