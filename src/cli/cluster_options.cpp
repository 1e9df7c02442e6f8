#include "cli/cluster_options.hpp"

#include "cli/command.hpp"
#include "cluster/client/roster_client.hpp"
#include "cluster/config/keys.hpp"
#include "cluster/config/settings.hpp"

namespace gracetree::cli {
namespace {

/// Commands are needed most when a host is paused, has left or is catching up, so those are passed over.
cluster::MemberIndex fittest(const cluster::Config& config,
                             const std::vector<cluster::MemberIndex>& running) {
  std::optional<cluster::MemberIndex> answering;
  for (const auto member : running) {
    try {
      cluster::Client client(config, member, {.timeout = std::chrono::milliseconds(300)});
      if (client.node_status().joined()) return member;
      answering = answering.value_or(member);
    } catch (const cluster::Error&) {
      // The next may answer.
    }
  }
  return answering.value_or(running.front());
}

}  // namespace

void add_cluster_file(CLI::App& command, std::string& file, const std::string& help) {
  file = cluster::default_cluster_file();
  command.add_option("--cluster", file, help)->capture_default_str();
}

// A size that no agent can use is refused here, before it is written into a cluster file.
void add_heap(CLI::App& command, std::uint64_t& bytes) {
  const auto in_range = [](const std::string& size) {
    const std::uint64_t given = std::stoull(size);
    return given < cluster::kHeapKey.least || given > cluster::kHeapKey.most ? "must be from 16MiB to 512GiB"
                                                                             : "";
  };
  command.add_option("--heap", bytes, "Room for each replica, such as 16GB; the default is 4GiB")
      ->transform(CLI::AsSizeValue(true))
      ->check(in_range);
}

void add_reclaim(CLI::App& command, std::optional<cluster::Reclaim>& reclaim) {
  command
      .add_option_function<std::string>(
          "--reclaim", [&reclaim](const std::string& text) { reclaim = cluster::parse_reclaim(text); },
          "With host, writers go on while hosts are away; the default is cluster")
      ->check(CLI::IsMember({"cluster", "host"}));
}

void add_never_cloned(CLI::App& command, bool& never_cloned) {
  command.add_flag("--machines-are-never-cloned", never_cloned,
                   "No two machines can have one firmware UUID, so a crashed host's reboot needs no fence");
}

void add_max_processors(CLI::App& command, std::uint32_t& count) {
  command.add_option("--max-processors", count, "Readers and writers on each host; the default is 4096")
      ->check(CLI::Range(std::uint64_t{1}, cluster::kMaxProcessorsKey.most));
}

void change_members(const std::function<void()>& command) try {
  command();
} catch (const cluster::Unconfirmed& error) {
  throw Broken(error.what());
} catch (const std::runtime_error& error) {
  if (std::string_view(error.what()).ends_with(describe(cluster::Outcome::kNeedsUpgrade)))
    throw Broken(error.what());
  throw;
}

void ClusterOptions::add_to(CLI::App& command) {
  add_cluster_file(command, file);
  command.add_option("--host", host, "The member to go through; by default one that runs on this machine");
}

cluster::MemberIndex ClusterOptions::member(const cluster::Config& config) const {
  if (!host.empty()) return config.index_of(host);
  const auto running = cluster::running_members(config);
  if (running.empty()) {
    throw cluster::Error("no agent of " + file +
                         " runs on this machine; run this on a member, or start one with `gracetree up`");
  }
  return running.size() == 1 ? running.front() : fittest(config, running);
}

}  // namespace gracetree::cli
