#include "service/new_hosts.hpp"

#include <unistd.h>

#include "cluster/client/coordinators.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/config/host_list.hpp"
#include "cluster/config/newcomers.hpp"
#include "cluster/io/files.hpp"
#include "gracetree/classifier/details.hpp"

namespace gracetree::service {
namespace {

namespace fs = std::filesystem;

// The cluster file comes last, so a folder that has it is whole.
std::vector<std::string> files_of(std::span<const cluster::Member> hosts) {
  std::vector<std::string> names = {"tls/ca.crt"};
  for (const cluster::Member& host : hosts)
    names.insert(names.end(), {"tls/" + host.name + ".key", "tls/" + host.name + ".crt"});
  names.emplace_back("cluster.toml");
  return names;
}

}  // namespace

void add_hosts(const fs::path& cluster_file, std::span<cluster::Member> hosts, const fs::path& out,
               std::chrono::milliseconds timeout, const std::function<void()>& before_asking) {
  const std::vector asked(hosts.begin(), hosts.end());
  const auto config = cluster::Config::load(cluster_file);
  cluster::complete_newcomers(config, hosts);
  cluster::RosterClient root(config, timeout);
  cluster::prepare_folder(config, out);
  root.add(hosts, before_asking);
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (asked[i].port != 0 && asked[i].port != hosts[i].port)
      throw cluster::Error(cluster::describe_rival(hosts[i].name, hosts[i].address, hosts[i].port));
  }
  cluster::write_newcomers(config, root.coordinators(), cluster_file, hosts, out);
}

HostFiles add_hosts_for_another(const fs::path& cluster_file, std::span<cluster::Member> hosts,
                                std::chrono::milliseconds timeout,
                                const std::function<void()>& before_asking) {
  const fs::path folder = cluster::Config::load(cluster_file).certificate_directory();
  if (!fs::exists(folder / "ca.key"))
    throw cluster::Error("members are added through a server whose machine has ca.key");
  const fs::path out = folder / ("new-hosts." + std::to_string(gettid()));
  const std::shared_ptr<void> cleaner(nullptr, [&](void*) {
    std::error_code ignored;
    fs::remove_all(out, ignored);
  });
  const bool adds_hosts = hosts.empty() || hosts.front().role == cluster::Role::kHost;
  try {
    if (adds_hosts) add_hosts(cluster_file, hosts, out, timeout, before_asking);
    if (!adds_hosts) cluster::add_coordinator(cluster_file, hosts.front(), out, timeout, before_asking);
  } catch (const cluster::Unconfirmed&) {
    throw;
  } catch (const cluster::Error& error) {
    throw classifier::InputError(error.what());
  }
  if (adds_hosts) cluster::edit_hosts(cluster_file, {}, hosts);
  HostFiles files;
  for (const std::string& name : files_of(hosts)) files[name] = cluster::read_file(out / name);
  return files;
}

void write_host_files(const HostFiles& files, std::span<const cluster::Member> hosts, const fs::path& out) {
  for (const std::string& name : files_of(hosts))
    cluster::replace_file(out / name, files.at(name), name.ends_with(".key") ? 0600 : 0644);
}

}  // namespace gracetree::service
