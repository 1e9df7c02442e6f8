// gracetree serve: the remote API, in the foreground.
#include <iostream>

#include "cli/command.hpp"
#include "cli/inherited_settings.hpp"
#include "cli/readiness.hpp"
#include "cli/rules_session.hpp"
#include "cli/stop_signals.hpp"

namespace gracetree::cli {
namespace {

void serve(const RulesOptions& options, const std::string& listen) {
  const RemoteApi api = remote_api();
  const cluster::Config config = options.cluster.config();
  const std::string& host = config.members[choose_host(options, config)].name;
  become_service();
  const StopSignals stop;
  api.serve({options.cluster.file, host, listen, [&](int port) {
               std::cout << "serving on " << listen.substr(0, listen.rfind(':')) << ':' << port
                         << ", through " << host << std::endl;
               announce_readiness();
               stop.wait();
             }});
}

const CommandRegistration registration([](CLI::App& app) {
  const auto options = std::make_shared<RulesOptions>();
  const auto listen = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand("serve", "Serve the remote API through a host on this machine");
  options->cluster.add_to(command);
  command.add_option("--listen", *listen, "ADDRESS:PORT; port 0 picks a free one")
      ->required()
      ->check(check_endpoint);
  command.callback([options, listen] { serve(*options, *listen); });
});

}  // namespace
}  // namespace gracetree::cli
