// Mutual TLS 1.3 over memory buffers, so that a frame of any size leaves in one system call.
#pragma once

#include <openssl/ssl.h>

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/io/x509.hpp"

namespace gracetree::cluster {

/// One reading of a member's credentials.
class TlsContext {
 public:
  /// A client offers `application`, if there is one, by ALPN.
  explicit TlsContext(const Credentials& credentials, std::string_view application = {});
  [[nodiscard]] SSL_CTX* get() const { return context_.get(); }
  [[nodiscard]] X509& certificate() const { return *SSL_CTX_get0_certificate(get()); }
  /// Whether one of the authorities signed `certificate`, whatever the date.
  [[nodiscard]] bool trusts(X509& certificate) const;
  /// When this member's certificate, or the authority that signed it, stops being valid.
  [[nodiscard]] std::chrono::sys_seconds expiry() const;

 private:
  Owned<SSL_CTX, SSL_CTX_free> context_;
};

/// A member's credentials as they are now, so that they can be replaced under a running agent.
class TlsSource {
 public:
  /// Throws Error if the files cannot be used.
  explicit TlsSource(Credentials credentials, std::string_view application = {});

  /// Reads the files again if they have changed. While they do not fit together, as halfway through a copy,
  /// it keeps the last that did.
  const TlsContext& current();
  /// Why the files on disk are not the ones in use; empty if they are.
  [[nodiscard]] const std::string& problem() const { return problem_; }
  /// How many sets of files have been in use.
  [[nodiscard]] std::uint64_t readings() const { return readings_; }

 private:
  using Stamps = std::array<std::array<std::int64_t, 4>, 3>;
  [[nodiscard]] Stamps stamps() const;

  Credentials credentials_;
  std::string application_;
  Stamps loaded_;
  TlsContext context_;
  std::string problem_;
  std::uint64_t readings_ = 1;
};

class TlsSession {
 public:
  enum class Side { kClient, kServer };
  /// RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
  static constexpr std::uint64_t kRecordsPerKey = std::uint64_t{1} << 23;

  TlsSession(const TlsContext& context, Side side, std::uint64_t records_per_key = kRecordsPerKey);

  /// Takes bytes from the wire, advancing the handshake, and appends what they carry to `plain`.
  /// Throws Error if the peer is not to be trusted.
  void decrypt(std::string_view wire, std::string& plain);
  /// Only once established().
  void encrypt(std::string_view plain);
  /// Moves what is ready for the wire to the end of `wire`.
  void drain(std::string& wire);

  /// Whether the first handshake is over.
  [[nodiscard]] bool established() const { return established_; }
  /// The peer's verified certificate; null until established().
  [[nodiscard]] X509* peer_certificate() const { return SSL_get0_peer_certificate(ssl_.get()); }
  /// The common name of that certificate.
  [[nodiscard]] std::string peer_name() const;
  [[nodiscard]] std::uint64_t key_updates() const { return key_updates_; }

 private:
  Owned<SSL, SSL_free> ssl_;
  bool established_ = false;
  std::uint64_t records_per_key_;
  std::uint64_t records_ = 0;  // In both directions since the last update, since etcd never asks for one.
  std::uint64_t key_updates_ = 0;
};

}  // namespace gracetree::cluster
