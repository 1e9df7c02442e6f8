#include "observe/sampler.hpp"

#include <set>

#include "classifier/counters/tallies.hpp"
#include "cluster/agent/apply/resume_state.hpp"

namespace gracetree::observe {
namespace {

constexpr std::chrono::seconds kClusterTimeout{3};

std::vector<cluster::MemberId> answering_hosts(const cluster::Status& status) {
  std::set<cluster::MemberId> hosts;
  for (const auto& host : status.hosts) {
    if (!host.silent) hosts.insert(host.id);
  }
  return {hosts.begin(), hosts.end()};
}

// A member's domain was made with the cluster file's cap, but writers are held to the log's.
std::uint64_t cap_in_force(const Domain& domain, const Counters& counters) {
  const auto* agent = cluster::ResumeState::find(domain);
  if (agent == nullptr || agent->retired_limit == 0) return counters.retired_limit;
  return std::min(agent->retired_limit.load(), agent->heap_bytes / 4);
}

Snapshot snapshot_of(const Domain& domain) {
  Snapshot snapshot = domain.snapshot();
  snapshot.counters.retired_limit = cap_in_force(domain, snapshot.counters);
  return snapshot;
}

Domain open_domain(const Sampler& sampler, const std::string& name) {
  return Domain::open(name, {.group_access = sampler.group_access,
                             .directory = sampler.directory,
                             .create = false,
                             .housekeeping = false,
                             .log_reports = false});
}

}  // namespace

bool Sampler::add_cluster(Sample& sample, const cluster::Config& config, cluster::MemberIndex member) const {
  cluster::Client client(config, member, {.timeout = kClusterTimeout});
  sample.cluster = reach == Reach::root ? client.summary() : client.status();
  if (reach >= Reach::every_host && sample.cluster->root)
    sample.cluster_processors = client.count_processors(answering_hosts(*sample.cluster));
  const std::string& own = config.members[member].domain;
  const auto segments = Domain::list(directory);
  if (std::ranges::find(segments, own, &SegmentInfo::name) == segments.end()) return false;
  const Domain domain = open_domain(*this, own);
  sample.table = classifier::table_status(domain, config);
  const std::vector<classifier::TableInfo> tables = classifier::list_tables(domain);
  for (const classifier::TableInfo& table : tables) {
    if (!table.staged_on.empty()) sample.tables_in_rollout.push_back(table.name);
  }
  if (reach != Reach::root) return true;
  sample.cluster_retired_limit = cap_in_force(domain, domain.counters());
  auto counts = classifier::local_counts_by_table(domain);
  for (const classifier::TableInfo& table : tables) {
    if (table.is_held) sample.tables.push_back({table, std::move(counts[table.id])});
  }
  return true;
}

void Sampler::add_domain(Sample& sample, const std::string& name) const {
  try {
    const Domain domain = open_domain(*this, name);
    sample.domains.push_back(
        {name, snapshot_of(domain),
         reach == Reach::every_block ? std::optional(domain.heap_usage()) : std::nullopt});
    if (cluster::ResumeState::find(domain) != nullptr)
      sample.domains.back().staleness = cluster::Staleness(domain).get();
  } catch (const Error& error) {
    sample.failures.push_back({"domain " + name, error.what()});
  }
}

void add_coordinators(Sample& sample, const cluster::Config& config) {
  if (!sample.cluster || sample.cluster->root) return;
  try {
    sample.coordinators =
        cluster::Client(config, config.index_of(sample.cluster->local.name), {.timeout = kClusterTimeout})
            .coordinators();
  } catch (const std::runtime_error& error) {
    sample.failures.push_back({"the coordinators", error.what()});
  }
}

}  // namespace gracetree::observe
