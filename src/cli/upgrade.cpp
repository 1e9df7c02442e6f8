// gracetree upgrade status|finish: which release each member runs, and the step after which none can go back.
#include <fmt/format.h>

#include "cli/cluster_or_server.hpp"
#include "observe/members.hpp"

namespace gracetree::cli {
namespace {

void status(const ClusterOrServer& target) {
  const cluster::UpgradeStatus status = target.ask([](auto& client) { return client.upgrade_status(); });
  fmt::print("{}", target.json ? observe::json_text(status) + '\n' : observe::readable_text(status));
}

void finish(const ClusterOrServer& target) {
  const cluster::UpgradeStatus status = target.ask([](auto& client) { return client.finish_upgrade(); });
  if (target.json) fmt::print("{}\n", observe::json_text(status));
  if (!status.finished) throw Broken(status.advice);
  if (!target.json) fmt::print("the upgrade is finished: every member has feature level {}\n", status.level);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* upgrade = app.add_subcommand("upgrade", "Follow and finish a rolling upgrade")->require_subcommand(1);
  const auto target = std::make_shared<ClusterOrServer>();
  const auto add = [&](const char* verb, const char* summary, void (*run)(const ClusterOrServer&)) {
    target->add_to(*upgrade->add_subcommand(verb, summary)->callback([target, run] { run(*target); }));
  };
  add("status", "Show each member's release, and the next step", status);
  add("finish", "Allow this release's new features. No member can then go back to an earlier release",
      finish);
});

}  // namespace
}  // namespace gracetree::cli
