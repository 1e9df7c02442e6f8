// The store of a coordinator that began alone: its own log, until etcd takes that over from it.
//
// - Once two learners are listed, the three start etcd, and a thread copies the log into it while the root
//   goes on writing. Until the move, etcd holds only a beginning of the log, and learners never claim it.
// - The move holds the root's requests, copies the rest with the ledger and the very same head, and flushes a
//   mark. The log is etcd's from that mark on, whatever is killed when. The root notices only the pause.
// - Only then does the root log that the learners vote. So a lone log that is found beside such a list is
//   from an old disk, and is set aside. This coordinator may have added to that log before it heard the list,
//   so its checkpoints and its replica go too.
#pragma once

#include "cluster/store/store.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {

/// The store throws it until the agent is started with a new domain.
class OutgrownReplica : public Error {
 public:
  using Error::Error;
};

/// Whether the coordinator's folder has that mark.
bool has_moved_lone_log(const std::filesystem::path& folder);

std::unique_ptr<Store> open_growing_store(Context& context);

}  // namespace gracetree::cluster
