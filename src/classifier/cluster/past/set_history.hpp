// Reads the earlier changes and contents of an address set from a replay.
#pragma once

#include "classifier/cluster/past/table_replay.hpp"

namespace gracetree::classifier {

// Without its prefixes.
PastSetChange describe(const SetEvent& event, const MemberNames& names);
// Nothing for a change of its prefixes.
std::optional<ClusterEvent> as_cluster_event(const SetEvent& event, const MemberNames& names);

// Each runs the replay up to `end`. `seen_through` is as far as an earlier try has come.
void replay_set_changes(TableReplay& replay, const protocol::LogPoint& end, const MemberNames& names,
                        std::string_view name, std::optional<LogTime> since, cluster::Position& seen_through,
                        const std::function<bool(const PastSetChange&)>& visit);
// A revision is one of the last set that had the name. Throws InputError if the replay does not pass the
// moment.
SetListing replay_set_to(TableReplay& replay, const protocol::LogPoint& end, std::string_view name,
                         const Moment& moment);

}  // namespace gracetree::classifier
