// Puts the log's changes of tables, settings and hosts into words.
#pragma once

#include "classifier/cluster/past/table_replay.hpp"

namespace gracetree::classifier {

std::vector<ClusterEvent> replay_events(TableReplay& replay, const protocol::LogPoint& end,
                                        const MemberNames& names);

}  // namespace gracetree::classifier
