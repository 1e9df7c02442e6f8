// A blocking connection to one coordinator's etcd, under TLS if the cluster uses it.
#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <optional>

#include "cluster/io/tls.hpp"
#include "cluster/store/etcd/hopeless.hpp"

namespace gracetree::cluster::etcd {

using Deadline = std::chrono::steady_clock::time_point;

/// It is of no further use once a call on it has thrown.
class Stream {
 public:
  /// Shows the certificate of `self`, and offers the protocol `application`.
  Stream(const Config& config, MemberIndex self, const Member& target, std::uint16_t port,
         std::string_view application, Deadline deadline, Hopeless hopeless = {});

  void write(std::string bytes, Deadline deadline);
  /// Waits for bytes, and appends what they carry to `input`.
  void read(std::string& input, Deadline deadline);
  [[nodiscard]] bool secure() const { return tls_.has_value(); }

 private:
  template <typename Start>
  void await(Deadline deadline, Start start);

  Hopeless hopeless_;
  asio::io_context io_{1};
  asio::ip::tcp::socket socket_{io_};
  std::optional<TlsSession> tls_;
  std::string early_;  // Came with the end of the handshake.
  std::array<char, 64 << 10> buffer_{};
};

}  // namespace gracetree::cluster::etcd
