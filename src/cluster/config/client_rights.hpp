// The certificates of the remote API's clients. Such a certificate says what its holder may change.
//
// Its common name is "client NAME", which no member's can be. It bears no name that members or etcd accept,
// and cannot serve.
#pragma once

#include <optional>

#include "cluster/io/x509.hpp"

namespace gracetree::cluster {

struct ClientRights {
  std::string name;
  std::vector<std::string> tables{};  ///< Those that it may change, and address sets as @NAME.
  bool administers = false;

  /// Nothing unless the certificate is a client's.
  static std::optional<ClientRights> of(const X509& certificate);
  [[nodiscard]] x509::Extensions extensions() const;
};

/// Throws Error unless the name is one that a client may have.
std::string common_name_of_client(std::string_view name);
bool is_a_clients(std::string_view common_name);
/// The copy of a client's latest certificate that the authority's folder keeps.
std::filesystem::path kept_certificate(const Config& config, std::string_view client);
std::vector<std::filesystem::path> kept_certificates(const Config& config);

/// What a client's folder holds. All but the name are PEM. The calls throw Error.
struct ClientCredentials {
  std::string authority, certificate, key;
  std::string server_name;  ///< Every host's certificate bears it.

  static ClientCredentials read(const std::filesystem::path& folder);
  void write(const std::filesystem::path& folder) const;
};

/// Throws Error without ca.key.
ClientCredentials issue_client_credentials(const Config& config, const ClientRights& rights);

}  // namespace gracetree::cluster
