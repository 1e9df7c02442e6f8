// `gracetree metrics`: Prometheus metrics, printed once or served over HTTP.
#include "observe/metrics.hpp"

#include <CivetServer.h>
#include <fmt/format.h>
#include <prometheus/exposer.h>
#include <prometheus/text_serializer.h>

#include <iostream>
#include <memory>

#include "cli/command.hpp"
#include "cli/health.hpp"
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

// The exposer gives its callbacks nothing of the caller's.
const ClusterOptions* served_cluster = nullptr;

std::vector<Health> served_health() try {
  return health_of(*served_cluster);
} catch (const std::exception& error) {
  return {{"this machine", false, error.what()}};
}

// Returns the HTTP status, or 0 to leave the request to the exposer.
int answer_health_check(mg_connection* connection) {
  const std::string_view path = mg_get_request_info(connection)->local_uri;
  if (path != "/healthz" && path != "/readyz") return 0;
  const std::vector<Health> members = served_health();
  const bool passes = std::ranges::all_of(
      members, [&](const Health& member) { return path == "/healthz" ? member.alive : member.is_ready(); });
  const std::string body = readable_text(members);
  const std::string answer = fmt::format(
      "HTTP/1.1 {}\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Length: {}\r\nConnection: "
      "close\r\n\r\n{}",
      passes ? "200 OK" : "503 Service Unavailable", body.size(), body);
  mg_write(connection, answer.data(), answer.size());
  return passes ? 200 : 503;
}

void metrics(const std::shared_ptr<MetricsArguments>& arguments) {
  if (!arguments->port) {
    prometheus::TextSerializer().Serialize(std::cout, arguments->Collect());
    return;
  }
  become_service();
  const StopSignals stop;
  const std::string endpoint = arguments->address + ':' + std::to_string(*arguments->port);
  served_cluster = &arguments->target.cluster();
  CivetCallbacks callbacks;
  callbacks.begin_request = answer_health_check;
  std::optional<prometheus::Exposer> exposer;
  try {
    // Each open connection takes a thread, until it has been silent for the timeout.
    exposer.emplace(std::vector<std::string>{"listening_ports", endpoint, "num_threads", "64",
                                             "request_timeout_ms", "2000"},
                    &callbacks);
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
  auto* port = command->add_option("--port", arguments->port,
                                   "Serve /metrics, /healthz and /readyz on this port; 0 picks a free one");
  command->add_option("--address", arguments->address, "The IPv4 address to serve on")
      ->check(CLI::ValidIPV4)
      ->needs(port)
      ->capture_default_str();
  command->callback([arguments] { metrics(arguments); });
});

}  // namespace
}  // namespace gracetree::cli
