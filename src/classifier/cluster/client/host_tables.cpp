#include "classifier/cluster/client/host_tables.hpp"

#include <set>

#include "classifier/counters/layout.hpp"
#include "classifier/text/fields.hpp"

namespace gracetree::classifier {

void refuse_table(std::string_view name) {
  throw InputError(fmt::format("there is no table {}; see `gracetree tables list`", quoted(name)));
}

Table open_hosts_table(const cluster::Member& member, std::string_view name) {
  const Domain domain = Domain::open(member.domain, {.create = false, .housekeeping = false});
  if (auto table = Table::open(domain, name)) return *std::move(table);
  if (name != kMainTableName) refuse_table(name);
  throw std::invalid_argument(fmt::format("the agent of {} keeps no rule table", member.name));
}

MemberNames names_in(const cluster::Config& config) {
  MemberNames names;
  for (const cluster::MemberId id : config.ids()) names.emplace(id, config.members[names.size()].name);
  return names;
}

// With no root to say which hosts are members, it asks those of the cluster file.
RuleCounts add_up_counters(const cluster::Config& config, cluster::Client& client, const Table& table) {
  const cluster::Status status = client.status();
  MemberNames names = status.root ? MemberNames{} : names_in(config);
  names.erase(names.begin(), names.lower_bound(static_cast<cluster::MemberId>(config.coordinator_count())));
  for (const cluster::HostStatus& host : status.hosts) names[host.id] = host.name;
  std::vector<cluster::MemberId> hosts;
  for (const auto& [id, name] : names) hosts.push_back(id);
  const cluster::Tallies tallies = client.add_up(table.id(), hosts);
  std::set<std::string> missing;
  for (const cluster::MemberId host : tallies.missing) missing.insert(names[host]);

  RuleCounts counts{local_counts(table.domain(), table.id()), {missing.begin(), missing.end()}};
  for (RuleCount& rule : counts.rules) {
    const auto key = CounterName{table.id(), rule.key}.tally_key();
    const auto found = std::ranges::lower_bound(tallies.sums, key, {}, &cluster::Tally::key);
    const bool counted = found != tallies.sums.end() && found->key == key;
    rule = counted ? RuleCount{rule.key, found->amounts[0], found->amounts[1]} : RuleCount{rule.key};
  }
  return counts;
}

}  // namespace gracetree::classifier
