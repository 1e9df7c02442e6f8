#include "classifier/cluster/member_domains.hpp"

#include <fmt/format.h>

#include "gracetree/cluster_config.hpp"

namespace gracetree::classifier {
namespace {

// A program that has nothing to do with any cluster must not depend on that file.
std::vector<cluster::Member> members_in(const std::filesystem::path& file) {
  try {
    return cluster::Config::load(file).members;
  } catch (const std::exception&) {
    return {};
  }
}

}  // namespace

void refuse_members_domain(const Domain& domain) {
  const std::string& name = domain.name();
  std::error_code no_such_folder;
  if (name.empty() || !std::filesystem::equivalent(domain.directory(), kDefaultDirectory, no_such_folder))
    return;
  for (const auto& file :
       {cluster::default_cluster_file(), std::filesystem::path("/etc/gracetree/cluster.toml")}) {
    for (const cluster::Member& member : members_in(file)) {
      if (member.domain != name) continue;
      throw Error(fmt::format(
          "domain {} is that of {} in {}, so its agent makes its table; start the agent, and use Table::open",
          name, member.name, file.string()));
    }
  }
}

}  // namespace gracetree::classifier
