#include "cluster/config/client_rights.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "cluster/config/keys.hpp"
#include "cluster/io/files.hpp"

namespace gracetree::cluster {
namespace {

constexpr std::string_view kPrefix = "client ";
constexpr std::string_view kReads = "gracetree:read";
constexpr std::string_view kWrites = "gracetree:write:";
constexpr std::string_view kAdministers = "gracetree:admin";
// With a slash and an author of 32 bytes, it fills the name that a change carries.
constexpr std::size_t kLongestName = 30;

}  // namespace

bool is_a_clients(std::string_view common_name) {
  return common_name.starts_with(kPrefix) && common_name.size() <= kPrefix.size() + kLongestName &&
         is_plain_name(common_name.substr(kPrefix.size()));
}

std::string common_name_of_client(std::string_view name) {
  std::string common_name = std::string(kPrefix).append(name);
  if (is_a_clients(common_name)) return common_name;
  throw Error(fmt::format("a client's name is up to {} letters, digits, '-', '_' and '.', and not {:?}",
                          kLongestName, name));
}

fs::path kept_certificate(const Config& config, std::string_view client) {
  return config.certificate_directory() / fmt::format("{}{}.crt", kPrefix, client);
}

std::vector<fs::path> kept_certificates(const Config& config) {
  std::vector<fs::path> files;
  for (const std::string& name : list_directory(config.certificate_directory())) {
    if (name.starts_with(kPrefix)) files.push_back(config.certificate_directory() / name);
  }
  std::ranges::sort(files);
  return files;
}

std::optional<ClientRights> ClientRights::of(const X509& certificate) {
  const std::string common_name = x509::common_name(certificate);
  if (!is_a_clients(common_name)) return std::nullopt;
  ClientRights rights{common_name.substr(kPrefix.size())};
  bool reads = false;
  for (const std::string& uri : x509::uris_of(certificate)) {
    if (uri.starts_with(kWrites)) rights.tables.push_back(uri.substr(kWrites.size()));
    rights.administers = rights.administers || uri == kAdministers;
    reads = reads || uri == kReads;
  }
  return reads ? std::optional(rights) : std::nullopt;
}

x509::Extensions ClientRights::extensions() const {
  std::string uris = fmt::format("URI:{}", kReads);
  for (const std::string& table : tables) {
    if (!is_plain_name(table.substr(table.starts_with('@') ? 1 : 0)))
      throw Error(fmt::format("{:?} cannot be a table's name", table));
    uris += fmt::format(",URI:{}{}", kWrites, table);
  }
  if (administers) uris += fmt::format(",URI:{}", kAdministers);
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, "clientAuth"},
          {NID_subject_alt_name, uris}};
}

ClientCredentials ClientCredentials::read(const fs::path& folder) {
  const auto chain = x509::read_certificates(folder / "client.crt");
  const auto key = x509::read_key(folder / "client.key");
  ClientCredentials files{x509::read_all_as_pem(folder / "ca.crt")};
  if (files.authority.empty() || chain.empty() || !key || !x509::has_key(*chain.front(), *key)) {
    throw Error(fmt::format(
        "{} lacks a good ca.crt, client.crt or client.key; `gracetree certificates client` makes them",
        folder.string()));
  }
  files.certificate = x509::read_all_as_pem(folder / "client.crt");
  files.key = x509::to_pem(*key);
  std::istringstream(read_file(folder / "server-name")) >> files.server_name;
  return files;
}

void ClientCredentials::write(const fs::path& folder) const {
  if (fs::exists(folder / "ca.crt") && !fs::exists(folder / "client.crt"))
    throw Error(fmt::format("{} has a ca.crt that is not a client's; name a new folder", folder.string()));
  make_directory(folder);
  replace_file(folder / "client.key", key);
  replace_file(folder / "client.crt", certificate, 0644);
  replace_file(folder / "ca.crt", authority, 0644);
  replace_file(folder / "server-name", server_name + '\n', 0644);
}

}  // namespace gracetree::cluster
