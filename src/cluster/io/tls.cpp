#include "cluster/io/tls.hpp"

#include <array>

namespace gracetree::cluster {

TlsContext::TlsContext(const Credentials& credentials, std::string_view application)
    : context_(openssl_check(SSL_CTX_new(TLS_method()), "set up TLS")) {
  SSL_CTX* context = context_.get();
  openssl_check(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                    SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                    SSL_CTX_set_num_tickets(context, 0),
                "set up TLS");
  openssl_check(SSL_CTX_load_verify_file(context, credentials.authority.c_str()),
                "load " + credentials.authority.string());
  openssl_check(SSL_CTX_use_certificate_chain_file(context, credentials.certificate.c_str()),
                "load " + credentials.certificate.string());
  openssl_check(SSL_CTX_use_PrivateKey_file(context, credentials.key.c_str(), SSL_FILETYPE_PEM),
                "load " + credentials.key.string());
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Otherwise each handshake builds a chain up to the authority, and sends that too, which the peer has.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  if (application.empty()) return;
  const auto list = static_cast<char>(application.size()) + std::string(application);
  openssl_check(
      SSL_CTX_set_alpn_protos(context, reinterpret_cast<const unsigned char*>(list.data()), list.size()) == 0,
      "set up TLS");
}

TlsSession::TlsSession(const TlsContext& context, Side side)
    : ssl_(openssl_check(SSL_new(context.get()), "start TLS")) {
  SSL_set0_rbio(ssl_.get(), openssl_check(BIO_new(BIO_s_mem()), "start TLS"));
  SSL_set0_wbio(ssl_.get(), openssl_check(BIO_new(BIO_s_mem()), "start TLS"));
  if (side == Side::kServer) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
    SSL_do_handshake(ssl_.get());
  }
}

void TlsSession::decrypt(std::string_view wire, std::string& plain) {
  std::size_t done = 0;
  openssl_check(BIO_write_ex(SSL_get_rbio(ssl_.get()), wire.data(), wire.size(), &done), "buffer TLS input");
  ERR_clear_error();
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (SSL_read_ex(ssl_.get(), record.data(), record.size(), &done) == 1) plain.append(record.data(), done);
  openssl_check(SSL_get_error(ssl_.get(), 0) == SSL_ERROR_WANT_READ, "keep up TLS");
}

void TlsSession::encrypt(std::string_view plain) {
  std::size_t done = 0;
  openssl_check(SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &done), "encrypt");
}

void TlsSession::drain(std::string& wire) {
  BIO* out = SSL_get_wbio(ssl_.get());
  const auto ready = BIO_ctrl_pending(out);
  if (ready == 0) return;
  wire.resize(wire.size() + ready);
  BIO_read(out, wire.data() + wire.size() - ready, static_cast<int>(ready));
}

std::string TlsSession::peer_name() const {
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) return {};
  std::array<char, 256> name{};
  const int length = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName,
                                               name.data(), static_cast<int>(name.size()));
  return {name.data(), static_cast<std::size_t>(std::max(length, 0))};
}

}  // namespace gracetree::cluster
