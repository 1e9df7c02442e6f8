#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/ip/v6_only.hpp>
#include <optional>
#include <string>

namespace gracetree::cluster {

/// The address itself, if it is on the loopback network. No name but "localhost" is trusted to be.
inline std::optional<asio::ip::address> loopback_address(const std::string& address) {
  if (address == "localhost") return asio::ip::address_v4::loopback();
  asio::error_code invalid;
  const auto parsed = asio::ip::make_address(address, invalid);
  if (invalid || !parsed.is_loopback()) return std::nullopt;
  return parsed;
}

inline bool is_ipv6(const std::string& address) { return address.find(':') != std::string::npos; }

/// Such as 10.0.0.01 or 10.1, which the resolver reads in its own way, and etcd as a DNS name.
inline bool is_misspelt_ipv4(const std::string& address) {
  asio::error_code invalid;
  asio::ip::make_address_v4(address, invalid);
  return invalid && address.find_first_not_of("0123456789.") == std::string::npos;
}

/// Off loopback this is every interface, since a machine often knows its own name by another address than
/// its peers do. Config::validate makes sure that such a member uses TLS. Peers may resolve a name to either
/// family, so a name gets IPv6's wildcard, which listen_at() opens to both, if the kernel has IPv6.
inline asio::ip::address listen_address(const std::string& address) {
  if (const auto loopback = loopback_address(address)) return *loopback;
  if (is_ipv6(address)) return asio::ip::address_v6::any();
  asio::error_code is_name;
  asio::error_code lacks_ipv6;
  asio::ip::make_address_v4(address, is_name);
  asio::io_context io;
  if (is_name && !asio::ip::tcp::socket(io).open(asio::ip::tcp::v6(), lacks_ipv6))
    return asio::ip::address_v6::any();
  return asio::ip::address_v4::any();
}

/// Opens `acceptor` and listens. IPv6's wildcard takes IPv4 too, whatever the machine's default is. Throws
/// std::system_error.
void listen_at(auto& acceptor, const auto& endpoint) {
  acceptor.open(endpoint.protocol());
  acceptor.set_option(asio::socket_base::reuse_address(true));
  if (endpoint.protocol().family() == AF_INET6) acceptor.set_option(asio::ip::v6_only(false));
  acceptor.bind(endpoint);
  acceptor.listen();
}

}  // namespace gracetree::cluster
