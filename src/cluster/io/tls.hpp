// Mutual TLS 1.3 over memory buffers, so that a frame of any size leaves in one system call.
#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/io/x509.hpp"

namespace gracetree::cluster {

/// One reading of a member's credentials. Copies share it.
class TlsContext {
 public:
  explicit TlsContext(const Credentials& credentials);
  /// The same reading, for a client that offers `application` by ALPN.
  [[nodiscard]] TlsContext offering(std::string_view application) const;
  [[nodiscard]] const std::string& application() const { return application_; }
  [[nodiscard]] SSL_CTX* get() const { return context_.get(); }
  [[nodiscard]] X509& certificate() const { return *SSL_CTX_get0_certificate(get()); }
  /// Whether one of the authorities signed `certificate`, whatever the date.
  [[nodiscard]] bool trusts(X509& certificate) const;
  /// Whether this member's certificate, and the authority that signed it, are valid at this machine's date.
  [[nodiscard]] bool is_valid_now() const;
  /// When this member's certificate, or the authority that signed it, stops being valid.
  [[nodiscard]] std::chrono::sys_seconds expiry() const;
  /// As PEM, for another program: the authorities, and this member's certificates followed by its key.
  [[nodiscard]] const std::string& authorities() const { return authorities_; }
  [[nodiscard]] std::string certificates_and_key() const;

 private:
  std::shared_ptr<SSL_CTX> context_;
  std::string authorities_;
  std::string application_;
};

/// A member's credentials as they are now, so that they can be replaced under a running agent.
///
/// All of a process's sources of the same files share one reading and one list of refusals. So a source that
/// is made halfway through a copy starts from the files that the agent already uses. One thread may use a
/// source at a time.
class TlsSource {
 public:
  using Refusal = std::function<bool(const X509&)>;

  /// Throws Error if the files cannot be used, and no other source has read them.
  explicit TlsSource(const Credentials& credentials, std::string_view application = {});

  /// Reads the files again if they have changed. While they do not fit together, as halfway through a copy,
  /// it keeps the last that did. The result lasts until the next call.
  const TlsContext& current();
  /// Why the files on disk are not the ones in use; empty if they are.
  [[nodiscard]] std::string problem() const;

  /// Names the certificates that are refused though an authority signed them. Any thread may call `refusal`.
  void refuse(Refusal refusal);
  /// Whether a peer's certificate is trusted by the reading in use, whatever the date, and is not refused.
  [[nodiscard]] bool accepts(X509& certificate) const;
  /// Rises with each new reading and each call of refuse().
  [[nodiscard]] std::uint64_t changes() const;

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;
  std::string application_;
  std::optional<TlsContext> context_;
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
