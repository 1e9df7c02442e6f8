// gracetree down: stops the members that run on this machine.
#include <fmt/format.h>

#include <set>

#include "cli/cluster_options.hpp"
#include "cli/command.hpp"
#include "cluster/agent/local_cluster.hpp"
#include "cluster/config/certificates.hpp"
#include "gracetree/domain.hpp"

namespace gracetree::cli {
namespace {

namespace fs = std::filesystem;

/// A domain that readers still use is kept, so that the next agent finds them again.
void remove_domains(const cluster::Config& config, bool erase) {
  std::set<std::string> ours;
  for (const auto& member : config.members) ours.insert(member.domain);
  for (const auto& segment : Domain::list()) {
    if (!ours.contains(segment.name)) continue;
    if (segment.in_use && !erase) {
      fmt::print("domain {} is still in use, and is kept\n", segment.name);
    } else {
      Domain::remove(segment.name);
    }
  }
}

/// Removes only what gracetree makes, and the folders that this leaves empty.
void erase_files(const cluster::Config& config, const fs::path& file) {
  std::error_code not_empty;
  for (cluster::MemberIndex member = 0; member < config.members.size(); ++member) {
    const auto folder = config.directory_of(member);
    if (fs::exists(folder / "identity") || fs::exists(folder / "agent.log")) fs::remove_all(folder);
  }
  cluster::erase_certificates(config);
  fs::remove(config.state_directory, not_empty);
  fs::remove(file);
}

void down(const std::string& file, bool erase) {
  if (!fs::exists(file)) return fmt::print("nothing is up: there is no {}\n", file);
  const auto config = cluster::Config::load(file);
  const auto stopped = cluster::stop_members(config);
  remove_domains(config, erase);
  if (erase) erase_files(config, file);
  fmt::print("stopped {} member{}; {}\n", stopped, stopped == 1 ? "" : "s",
             erase ? "the data is erased" : "the data stays in " + config.state_directory.string());
}

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* command = app.add_subcommand("down", "Stop the members that run on this machine");
  const auto file = std::make_shared<std::string>();
  add_cluster_file(*command, *file);
  const auto erase = std::make_shared<bool>();
  command->add_flag("--erase", *erase, "Also delete their data and the cluster file");
  command->callback([file, erase] { down(*file, *erase); });
});

}  // namespace
}  // namespace gracetree::cli
