// gracetree keep: the keeper of a coordinator's etcd files, which only an agent starts.
#include "cli/command.hpp"
#include "cluster/store/etcd/mark.hpp"

namespace gracetree::cli {
namespace {

const CommandRegistration kRegistration([](CLI::App& app) {
  auto* command = app.add_subcommand("keep", "Hold etcd's files open until it has ended")->group("");
  const auto process = std::make_shared<pid_t>();
  const auto folder = std::make_shared<std::string>();
  command->add_option("process", *process)->required();
  command->add_option("folder", *folder)->required();
  command->callback([process, folder] { cluster::etcd::keep_until_exit(*process, *folder); });
});

}  // namespace
}  // namespace gracetree::cli
