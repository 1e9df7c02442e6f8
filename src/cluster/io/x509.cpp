#include "cluster/io/x509.hpp"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>
#include <asio/ip/address.hpp>
#include <cctype>

#include "cluster/io/files.hpp"

namespace gracetree::cluster::x509 {
namespace {

using Buffer = Owned<BIO, BIO_free>;

// Valid well into the past, so that a machine with a wrong clock can still join.
constexpr int kDaysBefore = 366;
constexpr int kDaysAfter = 3660;
constexpr std::string_view kIssue = "issue a certificate";

Buffer make_buffer() { return Buffer(openssl_check(BIO_new(BIO_s_mem()), "make a buffer")); }

Buffer buffer_of(const fs::path& file) {
  auto buffer = make_buffer();
  const auto text = fs::exists(file) ? read_file(file) : std::string();
  openssl_check(text.empty() || BIO_write(buffer.get(), text.data(), static_cast<int>(text.size())) > 0,
                "read " + file.string());
  return buffer;
}

std::string text_of(const auto& write) {
  const auto buffer = make_buffer();
  openssl_check(write(buffer.get()), "encode a key or certificate");
  char* bytes = nullptr;
  const auto size = BIO_get_mem_data(buffer.get(), &bytes);
  return {bytes, static_cast<std::size_t>(size)};
}

std::chrono::sys_seconds time_of(const ASN1_TIME* encoded) {
  std::tm time{};
  openssl_check(ASN1_TIME_to_tm(encoded, &time), "read a certificate's dates");
  return std::chrono::sys_seconds(std::chrono::seconds(::timegm(&time)));
}

/// For a call whose failure is an answer, which must not be taken for the reason of a later failure.
bool answer(bool result) {
  ERR_clear_error();
  return result;
}

void extend(X509* certificate, X509* issuer, const Extensions& extensions) {
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [nid, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        openssl_check(X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()), kIssue));
    openssl_check(X509_add_ext(certificate, extension.get(), -1), kIssue);
  }
}

std::string common_name_in(const X509_NAME* whole) {
  std::array<char, 256> name{};
  const int length =
      X509_NAME_get_text_by_NID(whole, NID_commonName, name.data(), static_cast<int>(name.size()));
  return {name.data(), static_cast<std::size_t>(std::max(length, 0))};
}

}  // namespace

Key make_key() { return Key(openssl_check(EVP_EC_gen("P-256"), kIssue)); }

Certificate sign(const std::string& name, EVP_PKEY& key, const Extensions& extensions,
                 const Signer* authority) {
  Certificate made(openssl_check(X509_new(), kIssue));
  X509* certificate = made.get();
  X509* issuer = authority != nullptr ? authority->certificate.get() : certificate;
  openssl_check(
      X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), random_id()) &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kDaysBefore, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), kDaysAfter, 0, nullptr) &&
          X509_set_pubkey(certificate, &key) &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), NID_commonName, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(name.c_str()), -1, -1, 0) &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer)),
      kIssue);
  extend(certificate, issuer, extensions);
  openssl_check(X509_sign(certificate, authority != nullptr ? authority->key.get() : &key, EVP_sha256()),
                kIssue);
  return made;
}

Certificate prolong(const Signer& authority) {
  Certificate made(openssl_check(X509_dup(authority.certificate.get()), kIssue));
  const auto now = std::chrono::system_clock::now();
  if (valid_from(*made) > now)
    openssl_check(X509_time_adj_ex(X509_getm_notBefore(made.get()), -kDaysBefore, 0, nullptr), kIssue);
  if (expiry(*made) < now + std::chrono::days(kDaysAfter))
    openssl_check(X509_time_adj_ex(X509_getm_notAfter(made.get()), kDaysAfter, 0, nullptr), kIssue);
  openssl_check(ASN1_INTEGER_set_uint64(X509_get_serialNumber(made.get()), random_id()) &&
                    X509_sign(made.get(), authority.key.get(), EVP_sha256()),
                kIssue);
  return made;
}

Key read_key(const fs::path& file) {
  const auto no_passphrase = [](char*, int, int, void*) { return -1; };
  Key key(PEM_read_bio_PrivateKey(buffer_of(file).get(), nullptr, no_passphrase, nullptr));
  ERR_clear_error();
  return key;
}

Certificates read_certificates(const fs::path& file) {
  const auto buffer = buffer_of(file);
  Certificates all;
  while (X509* next = PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr)) all.emplace_back(next);
  ERR_clear_error();
  return all;
}

Certificate from_pem(std::string_view text) {
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  Certificate read(buffer ? PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr) : nullptr);
  ERR_clear_error();
  return read;
}

std::string read_all_as_pem(const fs::path& file) {
  std::string text;
  for (const auto& each : read_certificates(file)) text += to_pem(*each);
  return text;
}

std::string to_pem(const EVP_PKEY& key) {
  return text_of(
      [&](BIO* out) { return PEM_write_bio_PrivateKey(out, &key, nullptr, nullptr, 0, nullptr, nullptr); });
}

std::string to_pem(const X509& certificate) {
  return text_of([&](BIO* out) { return PEM_write_bio_X509(out, &certificate); });
}

std::string common_name(const X509& certificate) {
  return common_name_in(X509_get_subject_name(&certificate));
}

std::vector<std::string> uris_of(const X509& certificate) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::vector<std::string> uris;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()); ++i) {
    const GENERAL_NAME& name = *sk_GENERAL_NAME_value(names.get(), i);
    if (name.type == GEN_URI)
      uris.emplace_back(reinterpret_cast<const char*>(ASN1_STRING_get0_data(name.d.ia5)),
                        ASN1_STRING_length(name.d.ia5));
  }
  return uris;
}

std::string issuers_name(const X509& certificate) {
  return common_name_in(X509_get_issuer_name(&certificate));
}

std::string alternative_name(const std::string& address) {
  asio::error_code is_name;
  const auto number = asio::ip::make_address(address, is_name);
  if (!is_name) return std::string("IP:").append(number.to_string());
  std::string name = address;
  for (char& each : name) each = static_cast<char>(std::tolower(static_cast<unsigned char>(each)));
  return "DNS:" + name;
}

std::chrono::sys_seconds valid_from(const X509& certificate) {
  return time_of(X509_get0_notBefore(&certificate));
}

std::chrono::sys_seconds expiry(const X509& certificate) { return time_of(X509_get0_notAfter(&certificate)); }

// Only the certificates that sign() makes are dated back.
std::chrono::sys_seconds issued_at(const X509& certificate) {
  const auto start = valid_from(certificate);
  const auto days = std::chrono::floor<std::chrono::days>(expiry(certificate) - start).count();
  const bool is_authority =
      X509_NAME_cmp(X509_get_subject_name(&certificate), X509_get_issuer_name(&certificate)) == 0;
  const bool is_prolonged = is_authority && days > kDaysBefore + kDaysAfter;
  return days == kDaysBefore + kDaysAfter || is_prolonged ? start + std::chrono::days(kDaysBefore) : start;
}

bool has_key(const X509& certificate, const EVP_PKEY& key) {
  return answer(X509_check_private_key(&certificate, &key) == 1);
}

bool is_signed_by(X509& certificate, const X509& authority) {
  return answer(X509_verify(&certificate, X509_get0_pubkey(&authority)) == 1);
}

bool names_address(X509& certificate, const std::string& address) {
  return answer(X509_check_ip_asc(&certificate, address.c_str(), 0) == 1 ||
                X509_check_host(&certificate, address.data(), address.size(),
                                X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1);
}

}  // namespace gracetree::cluster::x509
