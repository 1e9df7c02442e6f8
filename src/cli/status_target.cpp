#include "cli/status_target.hpp"

namespace gracetree::cli {

void StatusTarget::add_to(CLI::App& command) {
  command_ = &command;
  command.add_option("domains", domains_, "The domains to show; by default all in use, and the cluster");
  command.add_option("--directory", sampler_.directory, "Where the segments are")
      ->check(CLI::ExistingDirectory)
      ->capture_default_str();
  command.add_flag("--group-access", sampler_.group_access, "Trust segments that a group shares");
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
      for (const auto& segment : Domain::list(sampler_.directory)) {
        if (segment.in_use) domains.push_back(segment.name);
      }
    } catch (const std::runtime_error& error) {
      sample.failures.push_back({"the list of domains", error.what()});
    }
  }
  if (cluster_named() || (everything && std::filesystem::exists(cluster_.file))) add_cluster(sample, domains);
  for (const auto& name : domains) sampler_.add_domain(sample, name);
  return sample;
}

// Of the members' domains, it leaves in `domains` those asked for by name and that of the member it talks to.
void StatusTarget::add_cluster(observe::Sample& sample, std::vector<std::string>& domains) const {
  try {
    const cluster::Config config = cluster_.config();
    if (!cluster_named() && cluster::running_members(config).empty()) return;
    const cluster::MemberIndex member = cluster_.member(config);
    const bool has_domain = sampler_.add_cluster(sample, config, member);
    if (!domains_.empty()) return;
    for (const auto& other : config.members) std::erase(domains, other.domain);
    if (has_domain) domains.insert(domains.begin(), config.members[member].domain);
  } catch (const std::runtime_error& error) {
    sample.failures.push_back({"the cluster", error.what()});
  }
}

}  // namespace gracetree::cli
