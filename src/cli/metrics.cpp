// `gracetree metrics`: Prometheus metrics, printed once or served over HTTP.
#include "observe/metrics.hpp"

#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>

#include <iostream>
#include <memory>

#include "cli/command.hpp"
#include "cli/inherited_settings.hpp"
#include "cli/status_target.hpp"
#include "cli/stop_signals.hpp"

namespace gracetree::cli {
namespace {

struct MetricsArguments final : prometheus::Collectable {
  StatusTarget target{StatusTarget::Reach::root};
  std::optional<std::uint16_t> port;
  std::string address = "127.0.0.1";

  std::vector<prometheus::MetricFamily> Collect() const override {
    return observe::metrics_of(target.sample());
  }
};

void metrics(const std::shared_ptr<MetricsArguments>& arguments) {
  if (!arguments->port) {
    prometheus::TextSerializer().Serialize(std::cout, arguments->Collect());
    return;
  }
  become_service();
  const StopSignals stop;
  const std::string endpoint = arguments->address + ':' + std::to_string(*arguments->port);
  std::optional<prometheus::Exposer> exposer;
  try {
    // Each open connection takes a thread, until it has been silent for the timeout.
    exposer.emplace(std::vector<std::string>{"listening_ports", endpoint, "num_threads", "64",
                                             "request_timeout_ms", "2000"});
  } catch (const std::runtime_error&) {
    throw Error("cannot listen on " + endpoint + ": the port is taken, or the address is not this machine's");
  }
  exposer->RegisterCollectable(arguments);
  std::cout << "serving http://" << arguments->address << ':' << exposer->GetListeningPorts().front()
            << "/metrics" << std::endl;
  stop.wait();
}

const CommandRegistration registration([](CLI::App& app) {
  auto arguments = std::make_shared<MetricsArguments>();
  auto* command = app.add_subcommand("metrics", "Print Prometheus metrics, or serve them with --port");
  arguments->target.add_to(*command);
  auto* port =
      command->add_option("--port", arguments->port, "Serve /metrics on this port; 0 picks a free one");
  command->add_option("--address", arguments->address, "The IPv4 address to serve on")
      ->check(CLI::ValidIPV4)
      ->needs(port)
      ->capture_default_str();
  command->callback([arguments] { metrics(arguments); });
});

}  // namespace
}  // namespace gracetree::cli
