#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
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
/// its peers do. Config::validate makes sure that such a member uses TLS.
inline asio::ip::address listen_address(const std::string& address) {
  if (const auto loopback = loopback_address(address)) return *loopback;
  if (is_ipv6(address)) return asio::ip::address_v6::any();
  return asio::ip::address_v4::any();
}

}  // namespace gracetree::cluster
