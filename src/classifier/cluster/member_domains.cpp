#include "classifier/cluster/member_domains.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "classifier/cluster/replica/stored_layout.hpp"
#include "gracetree/cluster_config.hpp"
#include "host/segment/segment.hpp"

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

bool is_in_default_directory(const Domain& domain) {
  std::error_code no_such_folder;
  return std::filesystem::equivalent(domain.directory(), kDefaultDirectory, no_such_folder);
}

bool is_mount_root(const std::filesystem::path& directory) {
  struct statx status {};
  return ::statx(AT_FDCWD, directory.c_str(), 0, 0, &status) == 0 &&
         (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
}

}  // namespace

bool may_be_members(const Domain& domain) {
  return !domain.name().empty() && (is_in_default_directory(domain) || is_mount_root(domain.directory()));
}

void refuse_members_domain(const Domain& domain) {
  const std::string& name = domain.name();
  if (name.empty() || !is_in_default_directory(domain)) return;
  for (const auto& file :
       {cluster::default_cluster_file(), std::filesystem::path("/etc/gracetree/cluster.toml")}) {
    for (const cluster::Member& member : members_in(file)) {
      if (member.domain != name) continue;
      throw Error(fmt::format(
          "domain {} is that of {} in {}, so its agent makes its table; start the agent, and use Table::open",
          name, member.name, file.string()));
    }
  }
  if (host::Segment::is_named_as_member(name)) {
    throw Error(
        fmt::format("domain {} is named as a cluster's member is, so its agent makes its table; start the "
                    "agent, and use Table::open",
                    name));
  }
}

void refuse_placed_table(const Domain& domain, std::string_view name) {
  const Layout layout = StoredLayout::read_placed(domain, name);
  const auto placed = layout.placements.find(layout.id_of_placed(name));
  if (placed == layout.placements.end()) return;
  const HostProfile host = own_profile(domain, layout);
  if (placed->second.selects(host))
    throw NotHeld(
        fmt::format("the table {} is on its way to {}, which does not hold it yet", name, host.name));
  throw NotHeld(fmt::format("{} does not hold the table {}, which is placed on {}", host.name, name,
                            fmt::join(placed->second.selector_texts(), " or ")));
}

std::uint64_t blocks_of_replica(const Table& table) {
  return SharedState::find(table.domain()) != nullptr ? SharedState::of(table).last_edits.blocks() : 0;
}

}  // namespace gracetree::classifier
