#include "cluster/config/credentials.hpp"

#include <fmt/format.h>

#include "cluster/io/tls.hpp"

namespace gracetree::cluster {

// The member shakes hands with itself.
void check_credentials(const Config& config, MemberIndex member) {
  if (config.tls_directory.empty()) return;
  const auto files = config.credentials_of(member);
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
}

}  // namespace gracetree::cluster
