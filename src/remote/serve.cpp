// Starts a server, and sets its limits.
//
// What grows with the clients, and its bound:
// - Calls, with up to three threads and a few descriptors each: Limits::calls.
// - Connections, with one descriptor each: Limits::connections. Those with no handshake or call are closed.
// - Rules in loads, lists and large messages: a MemoryBudget.
// - Bytes that have arrived and that no handler has read: gRPC's quota.
// A server writes nothing to disk but the files of the hosts that it adds.
#include <fmt/format.h>
#include <grpcpp/resource_quota.h>
#include <grpcpp/security/server_credentials.h>
#include <grpcpp/server.h>
#include <grpcpp/server_builder.h>
#include <sys/resource.h>

#include "cluster/config/certificates.hpp"
#include "cluster/io/files.hpp"
#include "host/os/clock.hpp"
#include "remote/convert.hpp"
#include "remote/listener.hpp"
#include "remote/remote.hpp"
#include "remote/server.hpp"

namespace gracetree::remote {
namespace {

using classifier::InputError;
using namespace std::chrono_literals;

constexpr std::size_t kMostCalls = 1000;
constexpr std::size_t kMostConnections = 8000;
// For gRPC's polling, and for refusing calls.
constexpr std::size_t kSpareThreads = 1000;
constexpr std::size_t kUnreadBytes = std::size_t{2} << 30;
constexpr auto kSweepPeriod = 200ms;

struct Limits {
  std::size_t calls = 0;
  std::size_t connections = 0;
};

// Leaves at least two connections for each call.
Limits limits_for(std::size_t descriptors) {
  constexpr std::size_t kOwnDescriptors = 160;  // the unused connections to the agent among them
  constexpr std::size_t kDescriptorsOfCall = 7;
  const std::size_t shared = descriptors - std::min(kOwnDescriptors, descriptors / 2);
  const std::size_t calls = std::clamp<std::size_t>(shared / (kDescriptorsOfCall + 3), 1, kMostCalls);
  return {calls, std::min(shared - Calls::with_reserve(calls) * kDescriptorsOfCall, kMostConnections)};
}

Limits raise_limits() {
  cluster::raise_open_file_limit();
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  const Limits limits = limits_for(descriptors.rlim_cur);
  if (limits.calls < kMostCalls) {
    fmt::print(stderr,
               "gracetree: with its hard limit of {} open files, this server takes {} calls at once\n",
               descriptors.rlim_cur, limits.calls);
  }
  return limits;
}

constexpr int milliseconds(std::chrono::milliseconds time) { return static_cast<int>(time.count()); }

// The files are read again when they change, as the agent's are.
std::shared_ptr<grpc::ServerCredentials> credentials_of(const cluster::Config& config,
                                                        cluster::MemberIndex host) {
  const cluster::Credentials files = config.credentials_of(host);
  const auto chain = cluster::x509::read_certificates(files.certificate);
  const auto key = cluster::x509::read_key(files.key);
  if (chain.empty() || !key || !cluster::x509::names_address(*chain.front(), cluster::hosts_name(config))) {
    throw InputError(fmt::format(
        "{} or its key is missing, or is of an earlier release; run `gracetree certificates renew {}`",
        files.certificate.string(), config.members[host].name));
  }
  namespace tls = grpc::experimental;
  tls::TlsServerCredentialsOptions options(std::make_shared<tls::FileWatcherCertificateProvider>(
      files.key, files.certificate, files.authority, 1));
  options.watch_identity_key_cert_pairs();
  options.watch_root_certs();
  options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  return tls::TlsServerCredentials(options);
}

}  // namespace

void serve(const Serving& serving) {
  const cluster::Config config = cluster::Config::load(serving.cluster_file);
  const cluster::MemberIndex index = config.index_of(serving.host);
  if (config.members[index].role != cluster::Role::kHost)
    throw InputError(serving.host + " is a coordinator; the API is served on a host");
  const Limits limits = raise_limits();
  Callers callers(config, index);
  ServedHost host(config, index, callers);
  MemoryBudget memory(memory_for_rules(config.heap_bytes));
  Sockets sockets(limits.connections);
  Calls calls(callers, sockets, memory, limits.calls);
  Calls heartbeats(callers, sockets, memory, limits.calls);
  const auto handlers = make_handlers(serving.cluster_file, host, calls, heartbeats);
  callers.refresh();
  // This outlasts Shutdown(), which waits for the calls that it has cancelled.
  const std::jthread sweeper([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); gracetree::host::sleep_for(kSweepPeriod)) {
      host.refresh();
      callers.refresh();
      calls.sweep();
      heartbeats.sweep();
    }
  });

  grpc::ServerBuilder builder;
  const auto acceptor = builder.experimental().AddExternalConnectionAcceptor(
      grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, credentials_of(config, index));
  const auto threads = static_cast<int>(2 * Calls::with_reserve(limits.calls) + kSpareThreads);
  // A ping may wait long behind a list on a slow link. So it is TCP that gives up a client, when a ping or
  // anything else is not acknowledged.
  const std::unique_ptr<grpc::Server> server =
      builder.AddChannelArgument(GRPC_ARG_SERVER_HANDSHAKE_TIMEOUT_MS, milliseconds(10s))
          .AddChannelArgument(GRPC_ARG_MAX_CONNECTION_IDLE_MS, milliseconds(1min))
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIME_MS, milliseconds(30s))
          .AddChannelArgument(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, milliseconds(1h))
          .AddChannelArgument(GRPC_ARG_HTTP2_MAX_PING_STRIKES, 0)
          .SetMaxReceiveMessageSize(kMaxMessageBytes)
          .SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(threads).Resize(kUnreadBytes))
          .RegisterService(handlers.get())
          .BuildAndStart();
  if (!server) throw cluster::Error("gRPC cannot start a server");
  {
    const Listener listener(serving.listen, sockets, [&](int descriptor) {
      grpc::experimental::ExternalConnectionAcceptor::NewConnectionParameters connection;
      connection.fd = descriptor;
      acceptor->HandleNewConnection(&connection);
    });
    serving.await_end(listener.port());
  }
  server->Shutdown(std::chrono::system_clock::now() + 1s);
}

}  // namespace gracetree::remote
