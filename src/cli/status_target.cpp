#include "cli/status_target.hpp"

#include <set>

#include "cluster/agent/apply/resume_state.hpp"

namespace gracetree::cli {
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

}  // namespace

void StatusTarget::add_to(CLI::App& command) {
  command_ = &command;
  command.add_option("domains", domains_, "The domains to show; by default all in use, and the cluster");
  command.add_option("--directory", directory_, "Where the segments are")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_flag("--group-access", group_access_, "Trust segments that a group shares");
  cluster_.add_to(command);
}

bool StatusTarget::cluster_named() const {
  return command_->count("--cluster") + command_->count("--host") > 0;
}

observe::Sample StatusTarget::sample() const {
  observe::Sample sample;
  std::vector<std::string> domains = domains_;
  const bool everything = domains.empty() && !cluster_named();
  if (everything) {
    try {
      for (const auto& segment : Domain::list(directory_)) {
        if (segment.in_use) domains.push_back(segment.name);
      }
    } catch (const std::runtime_error& error) {
      sample.failures.push_back({"the list of domains", error.what()});
    }
  }
  if (cluster_named() || (everything && std::filesystem::exists(cluster_.file))) add_cluster(sample, domains);
  for (const auto& name : domains) add_domain(sample, name);
  return sample;
}

// Of the members' domains, it leaves in `domains` those asked for by name and that of the member it talks to.
void StatusTarget::add_cluster(observe::Sample& sample, std::vector<std::string>& domains) const {
  try {
    const cluster::Config config = cluster_.config();
    if (!cluster_named() && cluster::running_members(config).empty()) return;
    const cluster::MemberIndex member = cluster_.member(config);
    cluster::Client client(config, member, {.timeout = kClusterTimeout});
    sample.cluster = reach_ == Reach::root ? client.summary() : client.status();
    if (reach_ >= Reach::every_host && sample.cluster->root)
      sample.cluster_processors = client.count_processors(answering_hosts(*sample.cluster));
    const std::string& own = config.members[member].domain;
    const auto segments = Domain::list(directory_);
    const bool has_domain = std::ranges::find(segments, own, &SegmentInfo::name) != segments.end();
    if (has_domain) add_tables(sample, open(own), config);
    if (!domains_.empty()) return;
    for (const auto& other : config.members) std::erase(domains, other.domain);
    if (has_domain) domains.insert(domains.begin(), own);
  } catch (const std::runtime_error& error) {
    sample.failures.push_back({"the cluster", error.what()});
  }
}

void StatusTarget::add_coordinators(observe::Sample& sample) const {
  if (!sample.cluster || sample.cluster->root) return;
  try {
    const cluster::Config config = cluster_.config();
    sample.coordinators =
        cluster::Client(config, config.index_of(sample.cluster->local.name), {.timeout = kClusterTimeout})
            .coordinators();
  } catch (const std::runtime_error& error) {
    sample.failures.push_back({"the coordinators", error.what()});
  }
}

void StatusTarget::add_tables(observe::Sample& sample, const Domain& domain,
                              const cluster::Config& config) const {
  sample.table = classifier::table_status(domain, config);
  if (reach_ != Reach::root) return;
  sample.cluster_retired_limit = cap_in_force(domain, domain.counters());
  for (const classifier::TableInfo& table : classifier::list_tables(domain))
    sample.tables.push_back({table, classifier::local_counts(domain, table.id)});
}

Domain StatusTarget::open(const std::string& name) const {
  return Domain::open(name, {.group_access = group_access_,
                             .directory = directory_,
                             .create = false,
                             .housekeeping = false,
                             .log_reports = false});
}

void StatusTarget::add_domain(observe::Sample& sample, const std::string& name) const {
  try {
    const Domain domain = open(name);
    sample.domains.push_back(
        {name, snapshot_of(domain),
         reach_ == Reach::every_block ? std::optional(domain.heap_usage()) : std::nullopt});
    if (cluster::ResumeState::find(domain) != nullptr)
      sample.domains.back().staleness = cluster::Staleness(domain).get();
  } catch (const Error& error) {
    sample.failures.push_back({"domain " + name, error.what()});
  }
}

}  // namespace gracetree::cli
