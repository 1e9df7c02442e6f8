#include "cluster/config/credentials.hpp"

#include <fmt/format.h>

#include "cluster/config/certificates.hpp"
#include "cluster/io/tls.hpp"

namespace gracetree::cluster {

// The member shakes hands with itself.
void check_credentials(const Config& config, MemberIndex member) {
  const auto files = provide_credentials(config, member);
  const TlsContext context(files);
  TlsSession client(context, TlsSession::Side::kClient);
  TlsSession server(context, TlsSession::Side::kServer);
  const auto pass = [](TlsSession& from, TlsSession& to) {
    std::string wire;
    std::string plain;
    from.drain(wire);
    to.decrypt(wire, plain);
    return !wire.empty();
  };
  try {
    while (pass(client, server) && pass(server, client)) {
    }
  } catch (const Error& error) {
    throw Error(fmt::format("{} was not issued by {}, or is not valid at this machine's date ({})",
                            files.certificate.string(), files.authority.string(), error.what()));
  }
  if (const auto& name = config.members[member].name; client.peer_name() != name) {
    throw Error(fmt::format("{} is the certificate of {:?}, not of {}", files.certificate.string(),
                            client.peer_name(), name));
  }
  if (!runs_etcd(config, member)) return;
  const auto& own = config.members[member];
  if (!is_admitted_by_etcd(context.certificate())) {
    throw Error(
        fmt::format("{} lacks the name {}, by which etcd tells a coordinator from a host; run `gracetree "
                    "certificates renew "
                    "{}` where ca.key is, or `gracetree certificates rotate` if that is lost, and copy the "
                    "new files here",
                    files.certificate.string(), kCoordinatorsName, own.name));
  }
  // Agents know each other by name, but etcd checks the address that it dials.
  if (!x509::names_address(context.certificate(), own.address)) {
    throw Error(
        fmt::format("{} is a certificate for another address than {}; run `gracetree init` again, and "
                    "copy the new one here",
                    files.certificate.string(), own.address));
  }
}

}  // namespace gracetree::cluster
