#include "classifier/counters/tallies.hpp"

#include "classifier/cluster/replica/compact/layout.hpp"
#include "classifier/counters/layout.hpp"

namespace gracetree::classifier {
namespace {

struct Reading : RuleCount {
  std::uint64_t first_revision = 0;
};

// Nothing if the home is not the table's, or lies in a page that has been freed.
std::optional<Reading> read_home(const Domain& domain, const CounterSet& set, const CounterHome& home,
                                 TableId table) {
  for (;;) {
    const CounterStamp stamp = home.stamp;
    const CounterPlace owner = home.owner;
    const CounterName name = home.name.load();
    if (!owner || name.table != table || !owner.is_for(name.hash())) return std::nullopt;
    const auto [packets, bytes] =
        home.cell.load() + (owner.is_column() ? set.sum_of_column(domain, owner.number()) : home.rest.load());
    if (home.owner == owner && home.stamp == stamp)
      return Reading{{name.key, packets, bytes}, stamp.first_revision()};
  }
}

// A rule that was deleted and inserted again meanwhile may have been seen in two homes.
template <typename Count>
void sort_by_rule(std::vector<Count>& counts) {
  std::ranges::sort(counts, {}, &RuleCount::key);
  const auto same = [](const RuleCount& a, const RuleCount& b) { return a.key == b.key; };
  counts.erase(std::unique(counts.begin(), counts.end(), same), counts.end());
}

std::vector<Reading> read_counters(const Domain& domain, TableId table) {
  std::vector<Reading> readings;
  const CounterSet* const set = CounterSet::find(domain);
  if (set == nullptr) return readings;
  set->for_each_home(domain, [&](const CounterHome& home, std::uint32_t /*number*/) {
    if (const auto reading = read_home(domain, *set, home, table)) readings.push_back(*reading);
  });
  sort_by_rule(readings);
  return readings;
}

}  // namespace

std::vector<RuleCount> local_counts(const Domain& domain, TableId table) {
  if (compact::Header::find(domain) != nullptr) return {};  // A coordinator counts nothing.
  const std::vector<Reading> readings = read_counters(domain, table);
  return {readings.begin(), readings.end()};
}

std::map<TableId, std::vector<RuleCount>> local_counts_by_table(const Domain& domain) {
  std::map<TableId, std::vector<RuleCount>> all;
  const CounterSet* const set = compact::Header::find(domain) == nullptr ? CounterSet::find(domain) : nullptr;
  if (set == nullptr) return all;
  set->for_each_home(domain, [&](const CounterHome& home, std::uint32_t /*number*/) {
    const TableId table = home.name.load().table;
    if (const auto reading = read_home(domain, *set, home, table)) all[table].push_back(*reading);
  });
  for (auto& [table, counts] : all) sort_by_rule(counts);
  return all;
}

std::vector<cluster::Tally> local_tallies(const Domain& domain, TableId table) {
  std::vector<cluster::Tally> tallies;
  for (const Reading& own : read_counters(domain, table)) {
    if (own.packets == 0) continue;
    tallies.push_back({{CounterName::hash_of(table, own.key), own.first_revision}, {own.packets, own.bytes}});
  }
  std::ranges::sort(tallies, {}, &cluster::Tally::key);
  return tallies;
}

// After an upgrade, only the hosts that have replayed a counter's beginning know its first revision.
std::vector<RuleCount> counts_in(std::span<const cluster::Tally> sums, const Domain& domain, TableId table) {
  std::vector<RuleCount> counts;
  for (const Reading& own : read_counters(domain, table)) {
    RuleCount& count = counts.emplace_back(RuleCount{own.key});
    const auto hash_of = [](const cluster::Tally& sum) { return sum.key[0]; };
    const std::uint64_t hash = CounterName::hash_of(table, own.key);
    for (auto sum = std::ranges::lower_bound(sums, hash, {}, hash_of);
         sum != sums.end() && hash_of(*sum) == hash; ++sum) {
      if (sum->key[1] != own.first_revision && std::min(sum->key[1], own.first_revision) != 0) continue;
      count.packets += sum->amounts[0];
      count.bytes += sum->amounts[1];
    }
  }
  return counts;
}

}  // namespace gracetree::classifier
