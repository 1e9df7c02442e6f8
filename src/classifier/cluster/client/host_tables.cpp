#include "classifier/cluster/client/host_tables.hpp"

#include "classifier/counters/tallies.hpp"
#include "classifier/table/directory.hpp"
#include "classifier/text/fields.hpp"
#include "gracetree/classifier/watch.hpp"
#include "host/os/cancellation.hpp"

namespace gracetree::classifier {

void refuse_table(std::string_view name) {
  throw NoTable(fmt::format("there is no table {}; see `gracetree tables list`", quoted(name)));
}

void refuse_lost_revision(std::uint64_t revision) {
  throw WatchEnded(fmt::format("the cluster has given up the change that made revision {}", revision));
}

Table open_hosts_table(const cluster::Member& member, std::string_view name) {
  const host::CancellationHeld held;
  const Domain domain = Domain::open(member.domain, {.create = false, .housekeeping = false});
  if (auto table = Table::open(domain, name)) return *std::move(table);
  if (name != kMainTableName) refuse_table(name);
  throw std::invalid_argument(fmt::format("the agent of {} keeps no rule table", member.name));
}

Table same_table_in(const Domain& domain, std::string_view name, const Table& old) {
  const std::optional<Table> found = open_if_held(domain, name);
  return found && found->id() == old.id() ? *found : old;
}

MemberNames names_in(const cluster::Config& config) {
  MemberNames names;
  for (const cluster::MemberId id : config.ids()) names.emplace(id, config.members[names.size()].name);
  return names;
}

RuleCounts add_up_counters(cluster::Client& client, const Table& table) {
  const cluster::Tallies tallies = client.add_up(table.id());
  return {counts_in(tallies.sums, table.domain(), table.id()), tallies.missing};
}

}  // namespace gracetree::classifier
