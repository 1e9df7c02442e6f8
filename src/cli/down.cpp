// gracetree down: stops the members that run on this machine.
//
// It touches only folders and domains that are known to be this cluster's. A domain may be the last copy of
// the data, so it is removed unasked only when a root has just shown that the coordinators hold all of it.
#include <fmt/format.h>

#include <algorithm>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cli/domain_removal.hpp"
#include "cluster/agent/checkpoints/given_up_changes.hpp"
#include "cluster/agent/fencing/evidence.hpp"
#include "cluster/agent/identity/membership.hpp"
#include "cluster/agent/identity/ownership.hpp"
#include "cluster/config/certificates.hpp"
#include "cluster/config/relative_paths.hpp"
#include "cluster/config/revocations.hpp"
#include "cluster/local/local_cluster.hpp"
#include "cluster/local/spare_replicas.hpp"
#include "cluster/store/etcd/mark.hpp"
#include "cluster/store/lone/lone_log.hpp"
#include "host/os/clock.hpp"

namespace gracetree::cli {
namespace {

namespace fs = std::filesystem;
using cluster::MemberIndex;

constexpr std::size_t kNamedReplicas = 8;
/// A reader that has just been told to end gets this long.
constexpr std::chrono::seconds kReaderPatience{3};
constexpr std::chrono::milliseconds kReaderPoll{20};

struct Arguments {
  std::string file;
  bool erase = false;
  bool drop_replicas = false;
};

/// The members whose folders here, if any, are this cluster's. It names the others.
std::vector<MemberIndex> own_members(const cluster::Config& config) {
  std::vector<MemberIndex> own;
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    const auto folder = config.directory_of(member);
    const auto identity = cluster::FolderIdentity::read(folder);
    if (!identity || (identity->cluster == config.id && identity->member == config.members[member].name)) {
      own.push_back(member);
    } else {
      fmt::print("{} is another cluster's or member's, and is left alone\n", folder.string());
    }
  }
  return own;
}

struct Examined {
  std::optional<std::string> other_owner;
  bool is_empty = false;
  std::optional<DomainId> id;
};

Examined examine(const cluster::Config& config, MemberIndex member) {
  try {
    const auto domain = Domain::open(config.members[member].domain, {.create = false, .housekeeping = false});
    return {cluster::other_owner(domain, config, member), cluster::has_applied_nothing(domain), domain.id()};
  } catch (const gracetree::Error& error) {
    // One of an earlier release cannot be read without being upgraded. The member's folder speaks for it.
    if (cluster::FolderIdentity::read(config.directory_of(member))) return {};
    return {fmt::format("cannot be read ({})", error.what())};
  }
}

/// The members' own domains, without those that this release cannot read.
std::vector<Domain> open_own_domains(const cluster::Config& config, std::span<const MemberIndex> members) {
  std::vector<Domain> domains;
  for (const auto member : members) {
    try {
      auto domain = Domain::open(config.members[member].domain, {.create = false, .housekeeping = false});
      if (!cluster::other_owner(domain, config, member)) domains.push_back(std::move(domain));
    } catch (const gracetree::Error&) {
      // remove_domains() deals with the domain, if there is one.
    }
  }
  return domains;
}

void require_no_reader(const Domain& domain) {
  const auto deadline = std::chrono::steady_clock::now() + kReaderPatience;
  for (auto readers = domain.readers(); !readers.empty(); readers = domain.readers()) {
    if (std::chrono::steady_clock::now() >= deadline) {
      throw cluster::Error(
          fmt::format("nothing is erased, since processor {:?} of process {} is reading, and would go on "
                      "answering from the erased data; stop it first",
                      readers.front().name, readers.front().process));
    }
    host::sleep_for(kReaderPoll);
  }
}

/// A process keeps a domain that has lost its name. So each is closed to readers, as for a leave. The first
/// count spares the cluster a stop for an erasure that is bound to fail.
std::size_t stop_members_and_readers(const cluster::Config& config, const std::vector<MemberIndex>& members) {
  const auto domains = open_own_domains(config, members);
  std::ranges::for_each(domains, require_no_reader);
  const auto stopped = cluster::stop_members(config, members);
  std::ranges::for_each(domains, cluster::HostMembership::supersede);
  std::ranges::for_each(domains, require_no_reader);
  return stopped;
}

/// Spares the host's next agent a proof that it may be unable to make, as in a new container.
void note_removal(const cluster::Config& config, MemberIndex member, const DomainId& domain) {
  const auto folder = config.directory_of(member);
  try {
    if (member >= config.coordinator_count() && cluster::FolderIdentity::read(folder))
      cluster::note_destroyed(folder, domain);
  } catch (const cluster::Error& error) {
    fmt::print("{}; the next agent of {} must prove by itself that its domain is gone\n", error.what(),
               config.members[member].name);
  }
}

/// A domain that readers still use is kept, so that the next agent finds them again.
void remove_domains(const cluster::Config& config, std::span<const MemberIndex> members,
                    const Arguments& arguments, const std::set<MemberIndex>& confirmed) {
  const auto segments = Domain::list();
  std::vector<std::string> last_copies;
  const auto settle = [&](MemberIndex member) {
    const auto& name = config.members[member].domain;
    const auto drop_mark = [&] {
      std::error_code anothers;
      fs::remove(cluster::etcd::mark_file(kDefaultDirectory, name), anothers);
      return true;
    };
    if (std::ranges::count(segments, name, &SegmentInfo::name) == 0) return drop_mark();
    if (const auto [other, is_empty, id] = examine(config, member); other) {
      fmt::print("domain {} {}, and is left alone\n", name, *other);
    } else if (!arguments.erase && !arguments.drop_replicas && !is_empty && !confirmed.contains(member)) {
      last_copies.push_back(config.members[member].name);
    } else if (!Domain::remove_if_abandoned(name)) {
      return false;
    } else {
      if (id && !arguments.erase) note_removal(config, member, *id);
      return drop_mark();
    }
    return true;
  };
  for (const auto member : remove_once_closed(std::vector(members.begin(), members.end()), settle)) {
    const auto& name = config.members[member].domain;
    if (arguments.erase) {
      fmt::print("domain {} is still open; restart its programs, which it no longer admits\n", name);
      Domain::remove(name);
    } else {
      fmt::print("domain {} is still in use, and is kept\n", name);
    }
  }
  if (last_copies.empty()) return;
  const bool one = last_copies.size() == 1;
  fmt::print(
      "{} replica{} in memory, since no root confirmed that the coordinators' disks hold the data of {}{}; "
      "--drop-replicas removes {}\n",
      last_copies.size(), one ? " stays" : "s stay",
      fmt::join(std::span(last_copies).first(std::min(last_copies.size(), kNamedReplicas)), ", "),
      last_copies.size() > kNamedReplicas ? " and others" : "", one ? "it" : "them");
}

/// A member whose replica is not known to be of the log may have checkpoints that are not, either. So may
/// any host, if the coordinators' folders are put back before it starts again.
void mark_as_given_up(const cluster::Config& config, std::span<const MemberIndex> members,
                      const std::set<MemberIndex>& confirmed) {
  for (const auto member : members) {
    const auto folder = config.directory_of(member);
    if (member < config.coordinator_count() && confirmed.contains(member)) continue;
    try {
      if (cluster::FolderIdentity::read(folder)) cluster::give_up_lost_changes(folder);
    } catch (const cluster::Error& error) {
      if (!confirmed.contains(member)) throw;
      fmt::print("{}; {} will still stand by its cache\n", error.what(), config.members[member].name);
    }
  }
}

/// Makes what was removed at or in `path` outlast a power cut, by flushing the nearest folder that is left.
void flush_removal(fs::path path) {
  for (path = fs::absolute(path); !fs::is_directory(path);) path = path.parent_path();
  cluster::sync_directory(path);
}

/// Any folder may be a disk of its own, which is only emptied.
void erase_tree(const fs::path& path) {
  std::error_code failed;
  if (!fs::is_directory(fs::symlink_status(path))) return cluster::remove_file(path);
  for (const auto& name : cluster::list_directory(path)) {
    if (name != "lost+found") erase_tree(path / name);
  }
  fs::remove(path, failed);
  if (failed && failed != std::errc::device_or_resource_busy && failed != std::errc::directory_not_empty)
    throw fs::filesystem_error("cannot remove", path, failed);
  if (failed) flush_removal(path);
}

/// The identity goes last, so an erase that is cut short can be run again.
void erase_folder(const fs::path& folder, bool keeps_revocations) {
  if (!fs::exists(folder)) return;
  const bool is_own = cluster::FolderIdentity::read(folder).has_value();
  for (const auto& name : cluster::list_directory(folder)) {
    if (keeps_revocations && name == cluster::Revocations::kFolder) {
      fmt::print("{} is kept, since the certificates that it revokes may be used again\n",
                 (folder / name).string());
    } else if (is_own ? name != "identity" && name != "lost+found" : name == "agent.log" || name == "lock") {
      erase_tree(folder / name);
    }
  }
  flush_removal(folder);
  fs::remove(folder / "identity");
  flush_removal(folder);
  cluster::remove_if_empty(folder);
}

/// The disk behind such a link may only be unmounted, and a later erasure would need the cluster file.
void refuse_dangling_links(const cluster::Config& config) {
  for (MemberIndex member = 0; member < config.members.size(); ++member) {
    for (auto path = fs::absolute(config.directory_of(member)); !fs::exists(path);
         path = path.parent_path()) {
      if (!fs::is_symlink(path)) continue;
      throw cluster::Error(
          fmt::format("nothing is erased, since {} is a link to {}, which is missing; bring that back, or "
                      "remove the link",
                      path.string(), fs::read_symlink(path).string()));
    }
  }
}

void down(const Arguments& arguments) {
  if (!fs::exists(arguments.file)) return fmt::print("nothing is up: there is no {}\n", arguments.file);
  const auto config = cluster::load_config(arguments.file, cluster::Signposts::kLeave);
  if (arguments.erase) refuse_dangling_links(config);
  const auto members = own_members(config);
  cluster::Confirmation confirmed;
  if (!arguments.erase && members.size() == config.members.size())
    confirmed = cluster::confirm_replicas(config);
  if (!arguments.erase && members.size() == config.members.size()) cluster::note_end_of_old_log(config);
  const auto stopped =
      arguments.erase ? stop_members_and_readers(config, members) : cluster::stop_members(config, members);
  fmt::print("stopped {} member{}\n", stopped, stopped == 1 ? "" : "s");
  confirmed.check_files(config);
  if (arguments.drop_replicas && !arguments.erase) mark_as_given_up(config, members, confirmed.replicas);
  remove_domains(config, members, arguments, confirmed.replicas);
  if (!arguments.erase) return fmt::print("the data stays in {}\n", config.state_directory.string());
  auto here = members;
  std::erase_if(here, [&](MemberIndex member) { return !fs::exists(config.directory_of(member)); });
  const bool issues = cluster::issues_for_others(config, here);
  const bool authority_ends =
      (!issues && cluster::erase_certificates(config)) || config.tls_directory.empty();
  if (authority_ends) flush_removal(config.certificate_directory());
  for (const auto member : here) erase_folder(config.directory_of(member), !authority_ends);
  cluster::remove_if_empty(config.state_directory);
  cluster::remove_signposts(config, arguments.file);
  if (issues) {
    fmt::print("{} and {} are kept, since members elsewhere may need ca.key; delete them when none is left\n",
               arguments.file, config.tls_directory.string());
  } else {
    if (fs::is_symlink(arguments.file))
      fmt::print("the link is removed, and {} is kept\n", fs::canonical(arguments.file).string());
    fs::remove(arguments.file);
    flush_removal(arguments.file);
  }
  fmt::print("the data is erased\n");
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* command = app.add_subcommand("down", "Stop the members that run on this machine");
  const auto arguments = std::make_shared<Arguments>();
  add_cluster_file(*command, arguments->file);
  command->add_flag("--erase", arguments->erase, "Also delete their data and the cluster file");
  command->add_flag("--drop-replicas", arguments->drop_replicas,
                    "Remove their replicas from memory, even if those may be the last copies");
  command->callback([arguments] { down(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
