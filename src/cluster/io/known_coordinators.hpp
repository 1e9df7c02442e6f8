// The newest list of coordinators that a member has heard of, as its folder keeps it.
#pragma once

#include "cluster/protocol/log/coordinator_list.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

using protocol::CoordinatorList;
using protocol::ListedCoordinator;

Member member_of(const ListedCoordinator& coordinator);
ListedCoordinator listing_of(const Member& member, MemberId id, bool votes);

/// The cluster file's coordinators, at version zero. They all count as voters.
CoordinatorList coordinators_in(const Config& config);
/// False if the file shows that coordinators have been added or removed. It cannot say which of them vote.
bool has_first_coordinators(const Config& config);

/// Empty if the folder has no sound list of this cluster.
std::optional<CoordinatorList> read_coordinators(const std::filesystem::path& folder, std::uint64_t cluster);
void store_coordinators(const std::filesystem::path& folder, std::uint64_t cluster,
                        const CoordinatorList& list);
/// The member's stored list, or else the cluster file's.
CoordinatorList known_coordinators(const Config& config, MemberIndex member);
/// The newest that any member's folder on this machine has, or else the cluster file's.
CoordinatorList known_coordinators(const Config& config);

/// As the cluster file has that coordinator, if it does, since that may give the only address that this
/// machine can reach. Its id is set.
Member member_of(const ListedCoordinator& coordinator, const Config& config);
/// The member's known coordinators, each as that gives it.
std::vector<Member> coordinators_to_dial(const Config& config, MemberIndex member);

}  // namespace gracetree::cluster
