#include "cli/host_list.hpp"

#include <fmt/format.h>

#include "classifier/cluster/client/layout_client.hpp"
#include "cli/cluster_or_server.hpp"
#include "observe/members.hpp"

namespace gracetree::cli {

void add_list_command(CLI::App& host) {
  const auto target = std::make_shared<ClusterOrServer>();
  auto* command =
      host.add_subcommand("list", "Show each host's state, address, labels, release and staleness");
  target->add_to(*command);
  command->callback([target] {
    auto hosts = target->ask([](auto& client) { return client.list_hosts(); });
    if (target->servers.addresses.empty()) {
      const cluster::Config config = target->cluster.config();
      const std::string& domain = config.members[target->cluster.member(config)].domain;
      classifier::add_labels(hosts, Domain::open(domain, {.create = false, .housekeeping = false}));
    }
    fmt::print("{}", target->json ? observe::json_text(hosts) + '\n' : observe::readable_text(hosts));
  });
  add_label_command(host);
}

}  // namespace gracetree::cli
