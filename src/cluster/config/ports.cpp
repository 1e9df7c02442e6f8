#include "cluster/config/ports.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <fstream>

#include "cluster/io/files.hpp"
#include "gracetree/cluster_config.hpp"

namespace gracetree::cluster {
namespace {

PortRange ephemeral_ports() {
  PortRange range;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> range.first >> range.end;
  return {range.first, range.end + 1};
}

using asio::ip::tcp;

tcp::endpoint on_loopback(std::size_t port) {
  return {asio::ip::address_v4::loopback(), static_cast<std::uint16_t>(port)};
}

// Closed on exec, or a child that another thread starts meanwhile would keep the port from its member.
template <typename Socket>
Socket open_socket(asio::io_context& io) {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category());
  return Socket(io, tcp::v4(), descriptor);
}

// False if the port is taken, or barred by a security policy. Any other failure throws.
bool bind_if_free(tcp::acceptor& socket, std::size_t port) {
  asio::error_code failed;
  socket.bind(on_loopback(port), failed);
  if (failed == asio::error::address_in_use || failed == asio::error::access_denied) return false;
  if (failed) throw std::system_error(failed);
  return true;
}

bool is_free(asio::io_context& io, std::size_t port) {
  auto probe = open_socket<tcp::acceptor>(io);
  return bind_if_free(probe, port);
}

// Leaves a closed connection on the port, which the kernel remembers for a minute. Meanwhile
// find_free_ports() passes over it in every process, but a listener, which sets SO_REUSEADDR, can bind it.
// False if it is taken.
bool reserve(asio::io_context& io, std::size_t port) {
  auto listener = open_socket<tcp::acceptor>(io);
  if (!bind_if_free(listener, port)) return false;
  listener.set_option(tcp::acceptor::reuse_address(true));
  asio::error_code failed;
  listener.listen(1, failed);
  if (failed == asio::error::address_in_use) return false;
  if (failed) throw std::system_error(failed);
  auto caller = open_socket<tcp::socket>(io);
  // If loopback is down or filtered, this gives up after 3 s rather than two minutes.
  const int retries = 1;
  ::setsockopt(caller.native_handle(), IPPROTO_TCP, TCP_SYNCNT, &retries, sizeof retries);
  caller.connect(on_loopback(port));
  listener.accept();  // closed at once, since the side that closes first is remembered
  return true;
}

}  // namespace

PortRange ports_to_listen_on(PortRange ephemeral, std::size_t count) {
  constexpr PortRange kAll{10'000, 65'536};
  const PortRange below{kAll.first, ephemeral.first};
  const PortRange above{std::max(kAll.first, ephemeral.end), kAll.end};
  const PortRange larger = below.size() >= above.size() ? below : above;
  return larger.size() > 2 * count ? larger : kAll;
}

std::uint16_t find_free_ports(std::size_t count) try {
  const PortRange range = ports_to_listen_on(ephemeral_ports(), count);
  asio::io_context io;
  for (int attempt = 0; attempt < 100; ++attempt) {
    const std::size_t first = range.first + random_id() % (range.size() - count);
    std::size_t found = 0;
    while (found < count && is_free(io, first + found)) ++found;
    std::size_t reserved = 0;
    while (found == count && reserved < count && reserve(io, first + reserved)) ++reserved;
    if (reserved == count) return static_cast<std::uint16_t>(first);
  }
  throw Error(fmt::format("cannot find {} free ports in a row on 127.0.0.1", count));
} catch (const std::system_error& error) {
  throw Error(fmt::format("cannot reserve ports on 127.0.0.1: {}", error.code().message()));
}

}  // namespace gracetree::cluster
