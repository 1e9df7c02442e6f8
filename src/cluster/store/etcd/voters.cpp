#include "cluster/store/etcd/voters.hpp"

#include "cluster/store/etcd/command_line.hpp"

namespace gracetree::cluster::etcd {

Voters Voters::of(const Config& config) {
  Voters voters;
  for (Coordinator each = 0; each < config.coordinator_count(); ++each) {
    voters.list.names[each] = config.members[each].name;
    voters.members.emplace(each, config.members[each]).first->second.id = each;
  }
  return voters;
}

// A member has no name until it has started, and keeps its old address for a while after a move. A removed
// coordinator's address may have gone to a later one, which has a higher id.
Members Voters::identify(Members listed) const {
  for (ListedMember& each : listed) {
    for (const auto& [id, member] : members) {
      if (each.name.empty() ? each.peer_url == peer_url(member) : each.name == member.name)
        each.coordinator = id;
    }
  }
  return listed;
}

}  // namespace gracetree::cluster::etcd
