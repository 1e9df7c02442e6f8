// gracetree handlers list|drop: the cluster-wide handlers that have not run.
#include <fmt/format.h>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"

namespace gracetree::cli {
namespace {

struct Arguments {
  ClusterOptions cluster;
  std::uint32_t kind = 0;
  std::optional<std::uint64_t> ticket;
};

void list(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  const auto backlogs = cluster::Client(config, arguments.cluster.member(config)).pending_handlers();
  if (backlogs.empty()) fmt::print("no handler is waiting\n");
  for (const auto& backlog : backlogs) {
    fmt::print("handler {}: {} waiting, tickets {} to {}, {}\n", static_cast<std::uint32_t>(backlog.kind),
               backlog.count, static_cast<std::uint64_t>(backlog.oldest),
               static_cast<std::uint64_t>(backlog.newest),
               backlog.host.empty() ? "which no member runs" : fmt::format("on {:?}", backlog.host));
  }
}

void drop(const Arguments& arguments) {
  const auto config = arguments.cluster.config();
  cluster::Client client(config, arguments.cluster.member(config));
  const auto ticket = arguments.ticket ? std::optional(cluster::Position{*arguments.ticket}) : std::nullopt;
  fmt::print("dropped {} of handler {}\n", client.drop_handlers(cluster::HandlerKind{arguments.kind}, ticket),
             arguments.kind);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* handlers =
      app.add_subcommand("handlers", "Cluster-wide handlers that have not run")->require_subcommand(1);
  const auto arguments = std::make_shared<Arguments>();
  auto* command = handlers->add_subcommand("list", "Show them, by kind and host");
  arguments->cluster.add_to(*command);
  command->callback([arguments] { list(*arguments); });
  command =
      handlers->add_subcommand("drop", "Give up those of one kind that are due; nothing runs them again");
  command->add_option("kind", arguments->kind, "The handler's number")->required();
  command->add_option("--ticket", arguments->ticket, "Only this one");
  arguments->cluster.add_to(*command);
  command->callback([arguments] { drop(*arguments); });
});

}  // namespace
}  // namespace gracetree::cli
