#include "cli/host_list.hpp"

#include <fmt/format.h>

#include "cli/cluster_or_server.hpp"
#include "observe/members.hpp"

namespace gracetree::cli {

void add_list_command(CLI::App& host) {
  const auto target = std::make_shared<ClusterOrServer>();
  auto* command = host.add_subcommand("list", "Show each host's state, address, release and staleness");
  target->add_to(*command);
  command->callback([target] {
    const auto hosts = target->ask([](auto& client) { return client.list_hosts(); });
    fmt::print("{}", target->json ? observe::json_text(hosts) + '\n' : observe::readable_text(hosts));
  });
}

}  // namespace gracetree::cli
