// Keys and X.509 certificates, in PEM files. Every failure throws Error.
#pragma once

#include <openssl/x509.h>

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "cluster/io/openssl.hpp"

namespace gracetree::cluster::x509 {

using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Certificates = std::vector<Certificate>;
using Extensions = std::vector<std::pair<int, std::string>>;

/// A key, and the certificate that names it.
struct Signer {
  Key key;
  Certificate certificate;
};

Key make_key();
/// Self-signed if there is no `authority`.
Certificate sign(const std::string& name, EVP_PKEY& key, const Extensions& extensions,
                 const Signer* authority);
/// A copy of a self-signed certificate that is also valid whenever a new one would be. It vouches for all
/// that it had signed.
Certificate prolong(const Signer& authority);

/// Null, or empty, if the file is missing or holds no such thing. A failed read throws.
Key read_key(const std::filesystem::path& file);
Certificates read_certificates(const std::filesystem::path& file);
Certificate from_pem(std::string_view text);
/// The certificates of `file`, without its comments or its kind of line ends.
std::string read_all_as_pem(const std::filesystem::path& file);
std::string to_pem(const EVP_PKEY& key);
std::string to_pem(const X509& certificate);

std::string common_name(const X509& certificate);
/// Among its alternative names.
std::vector<std::string> uris_of(const X509& certificate);
std::string issuers_name(const X509& certificate);
/// "IP:" or "DNS:", and then the address in one spelling.
std::string alternative_name(const std::string& address);
std::chrono::sys_seconds valid_from(const X509& certificate);
std::chrono::sys_seconds expiry(const X509& certificate);
/// As near as the certificate tells.
std::chrono::sys_seconds issued_at(const X509& certificate);
bool has_key(const X509& certificate, const EVP_PKEY& key);
bool is_signed_by(X509& certificate, const X509& authority);
/// Whether a client that dials `address`, an IP address or a DNS name, would accept it.
bool names_address(X509& certificate, const std::string& address);

}  // namespace gracetree::cluster::x509
