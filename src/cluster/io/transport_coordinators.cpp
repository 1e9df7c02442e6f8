// How the list of coordinators spreads: by the log, and from each coordinator to whoever it has a link with.
#include "cluster/io/transport.hpp"
#include "cluster/protocol/wire/codec.hpp"

namespace gracetree::cluster {

void Transport::restore_coordinators() {
  const auto stored = read_coordinators(folder_, config_.id);
  if (!stored || !directory_.follow(*stored)) return;
  directory_.note_stored(*stored);
  coordinators_ = directory_.coordinators();
}

void Transport::learn_coordinators(const CoordinatorList& list) {
  if (!directory_.follow(list)) return;
  coordinators_ = directory_.coordinators();
  must_store_coordinators_ = true;
  store_coordinators();
  for (const auto& [key, peer] : peers_) {
    if (peer.greeted && peer.member && link_up(*peer.member)) send_coordinators(*peer.connection);
  }
}

void Transport::store_coordinators() try {
  if (!must_store_coordinators_) return;
  const CoordinatorList list = directory_.coordinator_list();
  cluster::store_coordinators(folder_, config_.id, list);
  directory_.note_stored(list);
  must_store_coordinators_ = false;
} catch (const std::runtime_error& error) {
  log_.warn("cannot store the list of coordinators, and goes on trying: {}", error.what());
}

// Release 0.7.0 would drop the link, but no list changes while a member runs it.
void Transport::send_coordinators(Connection& connection) {
  if (self_.role != Role::kCoordinator) return;
  if (const CoordinatorList list = directory_.coordinator_list(); list.version != 0)
    connection.send(static_cast<std::uint8_t>(Channel::kCoordinators), protocol::encode(list));
}

void Transport::receive_coordinators(const Peer& peer, std::string_view body) try {
  if (peer.member && coordinators_.is_one(*peer.member))
    learn_coordinators(protocol::decode<CoordinatorList>(body));
} catch (const protocol::Malformed& error) {
  throw Malformed(error.what());
}

Growth Transport::known_growth() const {
  if (directory_.coordinator_list().version != 0)
    return coordinators_.is_lone() ? Growth::kBegun : Growth::kDone;
  return has_first_coordinators(config_) ? Growth::kNone : Growth::kBegun;
}

// A coordinator that began alone, and whose disk is from before the growth, takes itself for the whole
// cluster and would confirm changes. The other coordinators keep their links with it, since they tell it the
// list.
void Transport::refuse_outgrown_founder(MemberId from, Growth growth) const {
  if (self_.role == Role::kHost && from == 0 && coordinators_.founders() == 1 && growth < known_growth())
    throw Malformed("it has yet to hear of the coordinators that were added; its disk may be an old one");
}

}  // namespace gracetree::cluster
