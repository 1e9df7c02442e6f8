// Brings a backup's tables into a cluster. A table is created, given its quota, loaded, given its rollout,
// and only then placed. So after a kill, the next run can tell from the cluster where to go on.
#pragma once

#include "classifier/cluster/replica/inspectable_replica.hpp"
#include "gracetree/classifier/cluster.hpp"

namespace gracetree::classifier {

// Throws cluster::Error unless the receipt is of success.
void require_applied(const ChangeReceipt& receipt, std::string_view what);

using TablesByName = std::map<std::string, TableInfo, std::less<>>;
TablesByName by_name(std::span<const TableInfo> tables);

// Throws unless the stable side of the table with that name has the backup's rules.
using RuleCheck = std::function<void(const std::string&)>;

// `wanted` are the tables of `backup`, and `main` is a client of the host. Throws cluster::Error.
void restore_tables(const cluster::Config& config, cluster::MemberIndex host,
                    const cluster::ClientOptions& options, RuleClient& main,
                    std::span<const TableInfo> wanted, InspectableReplica& backup, const RuleCheck& check);
// The least room in which that succeeds.
std::uint64_t room_to_restore(std::span<const TableInfo> wanted);

}  // namespace gracetree::classifier
