// Mutual TLS 1.3 over memory buffers, so that a frame of any size leaves in one system call.
#pragma once

#include <openssl/ssl.h>

#include <string>
#include <string_view>

#include "cluster/io/openssl.hpp"

namespace gracetree::cluster {

class TlsContext {
 public:
  /// A client offers `application`, if there is one, by ALPN.
  explicit TlsContext(const Credentials& credentials, std::string_view application = {});
  [[nodiscard]] SSL_CTX* get() const { return context_.get(); }

 private:
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

class TlsSession {
 public:
  enum class Side { kClient, kServer };
  TlsSession(const TlsContext& context, Side side);

  /// Takes bytes from the wire, advancing the handshake, and appends what they carry to `plain`.
  /// Throws Error if the peer is not to be trusted.
  void decrypt(std::string_view wire, std::string& plain);
  /// Only once established().
  void encrypt(std::string_view plain);
  /// Moves what is ready for the wire to the end of `wire`.
  void drain(std::string& wire);

  [[nodiscard]] bool established() const { return SSL_is_init_finished(ssl_.get()) != 0; }
  /// The common name of the peer's verified certificate.
  [[nodiscard]] std::string peer_name() const;

 private:
  Owned<SSL, SSL_free> ssl_;
};

}  // namespace gracetree::cluster
