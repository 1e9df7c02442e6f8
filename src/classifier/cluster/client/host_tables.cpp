#include "classifier/cluster/client/host_tables.hpp"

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

RuleCounts add_up_counters(cluster::Client& client, const Table& table) {
  const cluster::Tallies tallies = client.add_up(table.id());
  RuleCounts counts{local_counts(table.domain(), table.id()), tallies.missing};
  for (RuleCount& rule : counts.rules) {
    const auto key = CounterName{table.id(), rule.key}.tally_key();
    const auto sum = std::ranges::lower_bound(tallies.sums, key, {}, &cluster::Tally::key);
    const bool found = sum != tallies.sums.end() && sum->key == key;
    rule = found ? RuleCount{rule.key, sum->amounts[0], sum->amounts[1]} : RuleCount{rule.key};
  }
  return counts;
}

}  // namespace gracetree::classifier
