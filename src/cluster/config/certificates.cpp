// A cluster's own certificate authority. A member's name is its certificate's common name.
#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <unistd.h>

#include <asio/ip/address.hpp>

#include "cluster/io/files.hpp"
#include "cluster/io/openssl.hpp"

namespace gracetree::cluster {
namespace {

using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Stream = Owned<BIO, BIO_free>;

// Valid well into the past, so that a machine with a wrong clock can still join.
constexpr int kDaysBefore = 366;
constexpr int kDaysAfter = 3660;
constexpr std::string_view kIssue = "issue a certificate";

struct Identity {
  Key key;
  Certificate certificate;
};

using Extensions = std::vector<std::pair<int, std::string>>;

/// Self-signed if there is no `authority`.
Identity issue(const std::string& name, const Extensions& extensions, const Identity* authority) {
  Identity made{Key(openssl_check(EVP_EC_gen("P-256"), kIssue)),
                Certificate(openssl_check(X509_new(), kIssue))};
  const Identity& signer = authority != nullptr ? *authority : made;
  X509* certificate = made.certificate.get();
  openssl_check(
      X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id()) &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kDaysBefore, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), kDaysAfter, 0, nullptr) &&
          X509_set_pubkey(certificate, made.key.get()) &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) &&
          X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())),
      kIssue);
  X509V3_CTX context;
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        openssl_check(X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), kIssue));
    openssl_check(X509_add_ext(certificate, extension.get(), -1), kIssue);
  }
  openssl_check(X509_sign(certificate, signer.key.get(), EVP_sha256()), kIssue);
  return made;
}

void store(const Identity& identity, const fs::path& certificate, const fs::path& key) {
  const auto write = [](const fs::path& path, mode_t mode, const auto& encode) {
    const File file(path, O_WRONLY | O_CREAT | O_TRUNC, mode);
    const Stream stream(BIO_new_fd(file.fd(), BIO_NOCLOSE));
    openssl_check(stream && encode(stream.get()), "write " + path.string());
  };
  write(key, 0600, [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  write(certificate, 0644, [&](BIO* out) { return PEM_write_bio_X509(out, identity.certificate.get()); });
}

Identity find_or_make_authority(const fs::path& directory) {
  const auto certificate = directory / "ca.crt";
  const auto key = directory / "ca.key";
  if (!fs::exists(certificate)) {
    auto made = issue("gracetree cluster authority",
                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                       {NID_key_usage, "critical,keyCertSign"},
                       {NID_subject_key_identifier, "hash"}},
                      nullptr);
    store(made, certificate, key);
    return made;
  }
  const auto read = [](const fs::path& path, auto decode) {
    const auto action = "read " + path.string();
    const Stream stream(openssl_check(BIO_new_file(path.c_str(), "r"), action));
    return openssl_check(decode(stream.get(), nullptr, nullptr, nullptr), action);
  };
  return {Key(read(key, PEM_read_bio_PrivateKey)), Certificate(read(certificate, PEM_read_bio_X509))};
}

}  // namespace

void Config::issue_certificates() const {
  validate();
  if (tls_directory.empty()) throw Error("tls_directory is not set");
  make_directory(tls_directory);
  const auto authority = find_or_make_authority(tls_directory);
  for (MemberIndex i = 0; i < members.size(); ++i) {
    const auto paths = credentials_of(i);
    if (fs::exists(paths.certificate)) continue;
    asio::error_code is_name;
    asio::ip::make_address(members[i].address, is_name);
    store(issue(members[i].name,
                {{NID_basic_constraints, "critical,CA:FALSE"},
                 {NID_key_usage, "critical,digitalSignature"},
                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                 {NID_subject_alt_name, (is_name ? "DNS:" : "IP:") + members[i].address}},
                &authority),
          paths.certificate, paths.key);
  }
  if (::syncfs(File(tls_directory, O_RDONLY).fd()) != 0) throw_errno("flush", tls_directory);
}

}  // namespace gracetree::cluster
