// How clients find a host's tables, and add up their counters.
#pragma once

#include "gracetree/classifier/cluster.hpp"
#include "gracetree/classifier/watch.hpp"

namespace gracetree::classifier {

class NoTable : public InputError {
 public:
  using InputError::InputError;
};

// Ends a watch on a host that no longer has the next change. Another host may have it.
class ChangeForgotten : public WatchEnded {
 public:
  using WatchEnded::WatchEnded;
};

// Throws NoTable.
[[noreturn]] void refuse_table(std::string_view name);
// Ends a watch that has seen a change which the log has lost.
[[noreturn]] void refuse_lost_revision(std::uint64_t revision);
// Throws that, or std::invalid_argument if the member has no table for lookups.
Table open_hosts_table(const cluster::Member& member, std::string_view name);
// The table in another domain of its host, or else the old handle, if the table has been deleted.
Table same_table_in(const Domain& domain, std::string_view name, const Table& old);

// As RuleClient::interpret().
ChangeReceipt interpret_load(const cluster::LoadReceipt& receipt);

// Throws InputError unless a RuleScope may have this author.
void require_author(std::string_view author);

using MemberNames = std::map<cluster::MemberId, std::string>;
MemberNames names_in(const cluster::Config& config);

RuleCounts add_up_counters(cluster::Client& client, const Table& table);

}  // namespace gracetree::classifier
